package pki

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func loadContent(t *testing.T, content string) (*Credentials, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.pem")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Load(path)
}

func TestLoadChecksTheBundle(t *testing.T) {
	authority := newAuthority(t)
	issued, err := authority.Issue(RoleGateway)
	require.NoError(t, err)
	server, err := authority.IssueServer([]string{"localhost"})
	require.NoError(t, err)
	bundle, root := string(issued.EncodePEM()), string(authority.EncodeCertificate())
	if loaded, err := loadContent(t, strings.ReplaceAll(bundle, "\n", "\r\n")); err != nil || loaded.Role != RoleGateway {
		t.Errorf("Load = %v, %v; expected role gateway", loaded, err)
	}
	for expected, content := range map[string]string{
		"PEM":               "",
		"one certificate":   strings.Replace(bundle, root, "", 1),
		"unknown authority": strings.Replace(bundle, root, string(newAuthority(t).EncodeCertificate()), 1),
		"names no role":     string(server),
	} {
		if _, err := loadContent(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestServerCertificateCoversItsHostsAndNoRole(t *testing.T) {
	authority := newAuthority(t)
	bundle, err := authority.IssueServer([]string{"vireo.example.com", "192.0.2.1"})
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(bundle, bundle)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.EncodeCertificate())
	for host, isValid := range map[string]bool{"vireo.example.com": true, "192.0.2.1": true, "example.com": false, RoleLog.DNSName(): false} {
		if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != isValid {
			t.Errorf("host %s: error = %v, expected valid = %t", host, err, isValid)
		}
	}
	if _, err := authority.IssueServer([]string{"*" + roleDomain}); err == nil {
		t.Error("issued a server certificate that matches every role")
	}
}
