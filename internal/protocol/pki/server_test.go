package pki

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerCertificateFollowsItsFileWhileThatIsValid(t *testing.T) {
	authority, path := newAuthority(t), filepath.Join(t.TempDir(), "server.pem")
	writeCertificate := func(host string) {
		bundle, err := authority.IssueServer([]string{host})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bundle, 0o600))
	}
	writeCertificate("first.example")
	certificate, err := LoadServerCertificate(path)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	signals := make(chan os.Signal)
	go certificate.Watch(ctx, signals, slog.New(slog.DiscardHandler))
	expectHost := func(host string) {
		signals <- syscall.SIGHUP
		signals <- syscall.SIGHUP // is received after the first reload
		require.NoError(t, certificate.Get().Leaf.VerifyHostname(host))
	}
	require.NoError(t, os.WriteFile(path, []byte("half written"), 0o600))
	expectHost("first.example")
	writeCertificate("second.example")
	expectHost("second.example")
}
