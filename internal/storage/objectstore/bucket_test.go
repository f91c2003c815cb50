package objectstore

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/objectname"
)

func TestConnectionOfAStalledCallIsNotReused(t *testing.T) {
	stalled, cancel := context.WithCancel(t.Context())
	defer cancel()
	var deadAddress atomic.Value
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if deadAddress.CompareAndSwap(nil, request.RemoteAddr); deadAddress.Load() == request.RemoteAddr {
			cancel()
			<-request.Context().Done()
			return
		}
		fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authorityPath)
	store := openEndpoint(t, server.URL)
	require.ErrorIs(t, store.CheckAccess(stalled), context.Canceled)
	require.NoError(t, store.CheckAccess(t.Context()))
}

func TestDeleteNeedsNoPermissionToRead(t *testing.T) {
	var deletedPath atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		deletedPath.Store(request.URL.Path)
	}))
	defer server.Close()
	store := openEndpoint(t, server.URL+"&prefix=part/")
	name := objectname.New(store.GetOwner(1), "team", "key").String()
	require.NoError(t, store.Delete(t.Context(), name))
	require.Equal(t, "/bucket/part/"+name, deletedPath.Load())
}
