package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/testwait"
)

var (
	errRefused = errors.New("the credential was refused")
	// errUnavailable is no verdict: a gateway without a leader cannot tell an unknown token from a new one.
	errUnavailable = errors.New("the gateway reaches no leader")
)

// classifyUnavailability returns errUnavailable for the message of a gateway without a leader.
// Any other 503 or 504 means that the call has passed the check of its credential.
func classifyUnavailability(message string) error {
	if strings.Contains(message, errUnavailable.Error()) {
		return errUnavailable
	}
	return nil
}

// probeFunc tries each credential at address, and returns the results by the
// credential's name: nil if it was accepted, errRefused, or any other failure.
type probeFunc func(ctx context.Context, table *listenerTable, address string) map[string]error

func tryEach[Credential any](t *testing.T, credentials map[string]Credential, try func(Credential) error) map[string]error {
	results := map[string]error{}
	for name, credential := range credentials {
		testwait.Until(t, fmt.Sprintf("the credential %q is accepted or refused", name), func() bool {
			results[name] = try(credential)
			return !errors.Is(results[name], errUnavailable)
		})
	}
	return results
}

// classifyError returns errRefused for an error that contains refusalText.
func classifyError(err error, refusalText string) error {
	if err != nil && strings.Contains(err.Error(), refusalText) {
		return errRefused
	}
	return err
}

// fetchStatus is fetchResponse without the body.
func fetchStatus(ctx context.Context, request, address string, header http.Header) (int, error) {
	code, _, err := fetchResponse(ctx, request, address, header)
	return code, err
}

// fetchResponse sends request, such as "GET /", with an empty batch as its body. It reads only the body of a 503 or 504.
func fetchResponse(ctx context.Context, request, address string, header http.Header) (code int, body []byte, _ error) {
	method, path, _ := strings.Cut(request, " ")
	call, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, strings.NewReader(`{"items": []}`))
	if err != nil {
		return 0, nil, err
	}
	call.Header.Set("Content-Type", "application/json")
	maps.Copy(call.Header, header)
	response, err := http.DefaultClient.Do(call)
	if err != nil {
		return 0, nil, err
	}
	if response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusGatewayTimeout {
		body, err = io.ReadAll(response.Body)
	}
	return response.StatusCode, body, errors.Join(err, response.Body.Close())
}

func probeHTTP(request, headerName, prefix string) probeFunc {
	return func(ctx context.Context, table *listenerTable, address string) map[string]error {
		return tryEach(table.t, table.tokens, func(token string) error {
			header := http.Header{"Idempotency-Key": {"k1"}}
			if token != "" {
				header.Set(headerName, prefix+token)
			}
			switch code, body, err := fetchResponse(ctx, request, address, header); code {
			case http.StatusUnauthorized, http.StatusForbidden:
				return errRefused
			case http.StatusServiceUnavailable, http.StatusGatewayTimeout: // without a leader, a read or a cancellation gets 504
				return errors.Join(err, classifyUnavailability(string(body)))
			default:
				return err
			}
		})
	}
}

// listMethods returns every public gRPC method, so that a new one is tested
// without being listed here.
func listMethods() (methods []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage("vireo.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()))
			}
		}
		return true
	})
	return methods
}

func probeGRPC(method string) probeFunc {
	return func(ctx context.Context, table *listenerTable, address string) map[string]error {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(table.t, err)
		defer connection.Close()
		return tryEach(table.t, table.tokens, func(token string) error {
			ctx, cancel := context.WithTimeout(ctx, waitTimeout)
			defer cancel()
			if token != "" {
				ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
			}
			// An empty message is invalid for most methods, which they find only after the token.
			switch err := connection.Invoke(ctx, method, new(emptypb.Empty), new(emptypb.Empty)); status.Code(err) {
			case codes.Unauthenticated, codes.PermissionDenied:
				return errRefused
			case codes.Unavailable:
				return classifyUnavailability(err.Error())
			case codes.DeadlineExceeded:
				return err
			default:
				return nil
			}
		})
	}
}

// loadCertificates returns credentials that all trust the cluster, so that the
// log node is the side that refuses.
func loadCertificates(t *testing.T, cluster *localcluster.Cluster) map[string]*pki.Credentials {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	certificates := map[string]*pki.Credentials{}
	for _, role := range pki.ListRoles() {
		own, err := pki.Load(filepath.Join(cluster.Layout.GetRoleDirectory(role), config.CredentialsFileName))
		require.NoError(t, err)
		foreign, err := authority.Issue(role)
		require.NoError(t, err)
		foreign.Roots = own.Roots
		certificates[string(role)], certificates["another cluster's "+string(role)] = own, foreign
		certificates["wrong"], certificates["missing"] = foreign, &pki.Credentials{Roots: own.Roots}
	}
	return certificates
}

func probeChannel(channel transport.Channel) probeFunc {
	return func(ctx context.Context, table *listenerTable, address string) map[string]error {
		return tryEach(table.t, table.certificates, func(credentials *pki.Credentials) error {
			connection, err := transport.Dialer{Credentials: credentials}.Dial(ctx, address, channel)
			if err != nil {
				return classifyError(err, "remote error: tls:")
			}
			return connection.Close()
		})
	}
}

func probeIndexService(ctx context.Context, table *listenerTable, address string) map[string]error {
	return tryEach(table.t, table.tokens, func(token string) error {
		_, err := simstage.FetchServiceTimes(ctx, simstage.Endpoint{Address: address, Token: secret.Token(token)})
		return classifyError(err, "the token is wrong")
	})
}

func probeRelay(ctx context.Context, table *listenerTable, address string) map[string]error {
	return tryEach(table.t, table.tokens, func(token string) error {
		proxy := url.URL{Scheme: "socks5", User: url.UserPassword("test", token), Host: address}
		connection, err := transport.Dialer{Proxy: proxy.String()}.DialTCP(ctx, table.cluster.ListNodes(localcluster.RoleLog)[0].Address)
		if err != nil {
			return classifyError(err, "authentication failed")
		}
		return connection.Close()
	})
}

func parseURL(t *testing.T, text string) *url.URL {
	parsed, err := url.Parse(text)
	require.NoError(t, err)
	return parsed
}
