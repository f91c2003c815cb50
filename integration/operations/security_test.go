package operations

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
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

	"example.com/vireo/internal/localcluster"
	"example.com/vireo/internal/pki"
	"example.com/vireo/internal/testwait"
	"example.com/vireo/internal/transport"
)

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

func callMethod(ctx context.Context, connection *grpc.ClientConn, method, token string) codes.Code {
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
	}
	return status.Code(connection.Invoke(ctx, method, new(emptypb.Empty), new(emptypb.Empty)))
}

func TestEveryListenerRefusesAWrongOrMissingCredential(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	methods := listMethods()
	if !slices.Contains(methods, "/vireo.v1.Admin/ApplyChain") {
		t.Fatalf("methods = %v", methods)
	}
	for _, url := range d.GatewayURLs {
		connection, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer connection.Close()
		for _, method := range methods {
			expectedCodes := map[string]codes.Code{"": codes.Unauthenticated, "vireo_wrong": codes.Unauthenticated}
			if !strings.HasPrefix(method, "/vireo.v1.Requests/") {
				expectedCodes[d.Token] = codes.PermissionDenied
			}
			for token, expected := range expectedCodes {
				if code := callMethod(t.Context(), connection, method, token); code != expected {
					t.Errorf("%s with token %.8q: code = %v, expected %v", method, token, code, expected)
				}
			}
		}
		for path, method := range map[string]string{
			"/v1/streams/alpha/requests": http.MethodPost, "/v1/streams/alpha/requests/k1": http.MethodGet, "/v1/overview": http.MethodGet,
		} {
			for _, token := range []string{"", "vireo_wrong"} {
				if result := sendRequest(t, http.DefaultClient, method, url+path, token, "", ""); result.code != http.StatusUnauthorized {
					t.Errorf("%s %s with token %q: %d %s", method, path, token, result.code, result.body)
				}
			}
		}
	}
	requireLogNodesRefuseOtherRoles(t, d)
	requireMetricsListenersNeedTheirToken(t, d)
	command := d.findNode(localcluster.RoleWorker).Command[1:]
	d.run(1, "--metrics-allow-remote", append(command, "--metrics-listen", "0.0.0.0:0")...)
}

func requireMetricsListenersNeedTheirToken(t *testing.T, d *deployment) {
	expectedCodes := map[string]int{
		"": http.StatusUnauthorized, "vireo_wrong": http.StatusUnauthorized, d.Token: http.StatusUnauthorized, string(d.ServiceToken): http.StatusOK,
	}
	for _, role := range []localcluster.Role{localcluster.RoleLog, localcluster.RoleGateway} {
		for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/trace?seconds=0.01"} {
			for token, expected := range expectedCodes {
				if code := sendRequest(t, http.DefaultClient, http.MethodGet, "http://"+d.findNode(role).MetricsAddress+path, token, "", "").code; code != expected {
					t.Errorf("%s of a %s node with token %.8q: status = %d, expected %d", path, role, token, code, expected)
				}
			}
		}
	}
}

func requireLogNodesRefuseOtherRoles(t *testing.T, d *deployment) {
	worker, err := pki.Load(strings.TrimSuffix(d.AuthorityFile, "ca.pem") + "worker/node.pem")
	require.NoError(t, err)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	foreign, err := authority.Issue(pki.RoleWorker)
	require.NoError(t, err)
	foreign.Roots = worker.Roots // so that the log node is the side that refuses
	for _, node := range d.Nodes {
		if node.Role != localcluster.RoleLog {
			continue
		}
		for _, channel := range []transport.Channel{transport.ChannelRaft, transport.ChannelSnapshot, transport.ChannelGateway, transport.ChannelControl, transport.ChannelWorker} {
			for _, credentials := range []*pki.Credentials{worker, foreign} {
				connection, err := transport.Dialer{Credentials: credentials}.Dial(t.Context(), node.Address, channel)
				if isAllowed := credentials == worker && channel == transport.ChannelWorker; (err == nil) != isAllowed {
					t.Errorf("%s, channel %s: error = %v, expected allowed = %t", node.Name, channel, err, isAllowed)
				}
				if err == nil {
					require.NoError(t, connection.Close())
				}
			}
		}
	}
}

func TestTeamsCannotReadOrCollideAndRevocationEndsAccess(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	alpha, beta := d.createToken("team-alpha", "alpha"), d.createToken("team-beta", "beta")
	d.requireResult(d.submit(alpha, "alpha", "same-key", "first"), "FIRST")
	d.requireResult(d.submit(beta, "beta", "same-key", "second"), "SECOND")
	d.requireResult(d.get(alpha, "alpha", "same-key"), "FIRST")
	// An absent key and an absent stream read the same as a present one.
	for _, result := range []reply{
		d.get(beta, "alpha", "same-key"), d.get(beta, "alpha", "absent"), d.get(beta, "absent", "same-key"),
		d.submit(beta, "alpha", "same-key", "first"), d.get(d.AdminToken, "alpha", "same-key"),
	} {
		if result.code != http.StatusForbidden {
			t.Errorf("reply = %d %s, expected 403", result.code, result.body)
		}
	}
	if overview := d.call(http.MethodGet, "/v1/overview", beta, "", ""); strings.Contains(overview.body, "alpha") {
		t.Errorf("the overview shows another team's stream: %s", overview.body)
	}
	d.run(1, "admin", "token", "list", "--token", beta)
	d.run(1, `stream "typo" does not exist`, "token", "create", "other", "--stream", "typo")
	d.run(1, `token "team-beta" exists`, "token", "create", "team-beta", "--stream", "alpha")
	d.run(1, "last admin token", "token", "revoke", "admin")

	d.run(0, "Revoked", "token", "revoke", "team-alpha")
	testwait.Until(t, "the revoked token is refused", func() bool { return d.get(alpha, "alpha", "same-key").code == http.StatusUnauthorized })
	d.requireResult(d.get(beta, "beta", "same-key"), "SECOND")
	if list := d.run(0, "team-beta", "token", "list"); strings.Contains(list, "team-alpha") || strings.Contains(list, beta) {
		t.Errorf("token list shows a revoked name or a secret:\n%s", list)
	}

	replacement := d.run(0, "vireo_", "token", "create", "on-call", "--admin")
	d.run(0, "Revoked", "token", "revoke", "admin", "--token", replacement)
	d.stop(syscall.SIGTERM)
	d.run(1, "write its replacement to", listUpArguments()...)
}

func TestPayloadsAndTokensReachNoLogOrMetric(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start("--log-level", "debug")
	const payload, wrongToken = "patient-record-4711", "vireo_mistyped_secret"
	token := d.createToken("team", "alpha")
	d.requireResult(d.submit(token, "alpha", "k1", payload), strings.ToUpper(payload))
	for expected, result := range map[string]reply{
		"conflict":          d.submit(token, "alpha", "k1", payload+"2"),
		"stage_error":       d.submit(token, "alpha", "k2", "fail "+payload),
		"payload_too_large": d.submit(token, "alpha", "k3", strings.Repeat(payload, 14000)),
		"forbidden":         d.submit(token, "beta", "k4", payload),
		"unauthenticated":   d.submit(wrongToken, "alpha", "k5", payload),
	} {
		if !strings.Contains(result.body, expected) {
			t.Errorf("reply = %s, expected %s", result.body, expected)
		}
	}
	outputs := map[string]string{"overview": d.call(http.MethodGet, "/v1/overview", d.AdminToken, "", "").body}
	testwait.Until(t, "vireo status answers", func() bool {
		output, err := d.newCommand("status", "--json").Output()
		outputs["status"] = string(output)
		return err == nil
	})
	for _, node := range d.Nodes {
		if node.MetricsAddress != "" {
			outputs["metrics of "+node.Name] = sendRequest(t, http.DefaultClient, http.MethodGet, "http://"+node.MetricsAddress+"/metrics", string(d.ServiceToken), "", "").body
		}
	}
	d.stop(syscall.SIGTERM)
	for _, node := range d.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		outputs["log of "+node.Name] = string(content) + strings.Join(node.Command, " ")
	}
	secrets := []string{payload, strings.ToUpper(payload), base64.StdEncoding.EncodeToString([]byte(payload)[:18]), token, wrongToken, d.Token, d.AdminToken, string(d.ServiceToken)}
	for source, output := range outputs {
		for _, secret := range secrets {
			if output == "" || strings.Contains(output, secret) {
				t.Errorf("%s is empty or contains %q", source, secret)
			}
		}
	}
}
