package pki

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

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

func TestServerCertificateIsNotReplacedByAnExpiredOrTruncatedOne(t *testing.T) {
	authority, path := newAuthority(t), filepath.Join(t.TempDir(), "server.pem")
	valid, err := authority.IssueServer([]string{"vireo.example"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, valid, 0o600))
	certificate, err := LoadServerCertificate(path)
	require.NoError(t, err)

	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}
	leaf, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	expired := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))

	for expectedError, content := range map[string][]byte{"valid only": expired, "incomplete": slices.Concat(valid, authority.EncodeCertificate()[:100])} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err = certificate.reload()
		require.ErrorContains(t, err, expectedError)
	}
	require.NoError(t, os.WriteFile(path, slices.Concat(valid, []byte("a comment\n")), 0o600))
	_, err = certificate.reload()
	require.NoError(t, err)
}

func TestServerCertificateIsNotReplacedByOneWithAnExpiredIssuer(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	issueCertificate := func(subject, issuer string, remaining time.Duration) []byte {
		expiry := time.Now().Add(remaining)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: subject}, NotBefore: expiry.Add(-2 * time.Hour), NotAfter: expiry}
		der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	valid, expired := issueCertificate("intermediate", "root", time.Hour), issueCertificate("intermediate", "root", -time.Hour)
	for name, test := range map[string]struct {
		previousChain, chain []byte
		isRefused            bool
	}{
		"an expired issuer":                        {valid, expired, true},
		"an issuer that is not valid yet":          {valid, issueCertificate("intermediate", "root", 3*time.Hour), true},
		"an expired issuer beside its renewal":     {valid, slices.Concat(expired, valid), false},
		"an expired cross-signature of the root":   {valid, slices.Concat(valid, issueCertificate("root", "old root", -time.Hour)), false},
		"an expired issuer that is already served": {expired, expired, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "server.pem")
			writeBundle := func(chain []byte) {
				bundle := slices.Concat(issueCertificate("leaf", "intermediate", time.Hour), chain, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
				require.NoError(t, os.WriteFile(path, bundle, 0o600))
			}
			writeBundle(test.previousChain)
			certificate, err := LoadServerCertificate(path)
			require.NoError(t, err)
			previous := certificate.Get()
			writeBundle(test.chain)
			_, err = certificate.reload()
			require.Equal(t, test.isRefused, err != nil, "reload returned %v", err)
			require.Equal(t, test.isRefused, certificate.Get() == previous)
		})
	}
}
