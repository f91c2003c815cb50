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
