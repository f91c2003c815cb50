// Package kubernetes holds the steps that the Helm chart in deploy/helm runs in its pods.
//
// A cluster is bootstrapped at most once, although any pod can restart with an empty volume:
//   - Credentials are only ever created, never replaced. A forced recovery replaces only the topology beside them.
//   - A log node writes a founding log only if it deletes its bootstrap permit, a
//     ConfigMap that is created before the credentials that it belongs to, or while its cell is not yet a part of the cluster.
package kubernetes

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	serviceAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"
	apiTimeout              = 30 * time.Second
)

var (
	errNotFound = errors.New("not found")
	errExists   = errors.New("it exists already")
)

// API calls the API server, for the objects of one namespace. It needs four kinds of call,
// which does not justify linking client-go into every node; see journal/kubernetes.md.
type API struct {
	namespaceURL, token string
	client              *http.Client
}

// object is a Secret or a ConfigMap without data.
type object struct {
	Metadata metadata          `json:"metadata"`
	Data     map[string][]byte `json:"data,omitempty"`
}

type metadata struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels"`
}

// LoadAPI reads the service account of the pod that it runs in.
func LoadAPI() (*API, error) {
	files := map[string][]byte{}
	for _, name := range []string{"namespace", "token", "ca.crt"} {
		var err error
		if files[name], err = os.ReadFile(filepath.Join(serviceAccountDirectory, name)); err != nil {
			return nil, fmt.Errorf("expected to run in a pod with a service account: %w", err)
		}
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(files["ca.crt"])
	address := net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	return &API{
		namespaceURL: "https://" + address + "/api/v1/namespaces/" + string(files["namespace"]),
		token:        string(files["token"]),
		client:       &http.Client{Timeout: apiTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
	}, nil
}

// call sends body to path, such as "secrets/NAME", and returns the response's body.
func (api *API) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	namespaceURL := api.namespaceURL
	switch resource, _, _ := strings.Cut(strings.Replace(path, "?", "/", 1), "/"); resource {
	case "deployments", "statefulsets":
		namespaceURL = strings.Replace(namespaceURL, "/api/v1/", "/apis/apps/v1/", 1)
	case "jobs":
		namespaceURL = strings.Replace(namespaceURL, "/api/v1/", "/apis/batch/v1/", 1)
	}
	request, err := http.NewRequestWithContext(ctx, method, namespaceURL+"/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+api.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := api.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusNotFound:
		return nil, fmt.Errorf("%s %s: %w", method, path, errNotFound)
	case response.StatusCode == http.StatusConflict && method == http.MethodPost:
		return nil, fmt.Errorf("%s %s: %w: %s", method, path, errExists, bytes.TrimSpace(content))
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(content))
	}
	return content, err
}

// createObject fails if an object of that resource and name exists.
func (api *API) createObject(ctx context.Context, resource string, value object) error {
	body, err := json.Marshal(value)
	if err == nil {
		_, err = api.call(ctx, http.MethodPost, resource, body)
	}
	return err
}

func (api *API) readSecret(ctx context.Context, name string) (secret object, err error) {
	err = api.readObject(ctx, "secrets/"+name, &secret)
	return secret, err
}

func (api *API) readObject(ctx context.Context, path string, value any) error {
	content, err := api.call(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	return err
}
