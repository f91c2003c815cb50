package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const reloadInterval = 5 * time.Second

// ServerCertificate is the last valid content of a PEM file with a certificate chain and its key.
type ServerCertificate struct {
	path    string
	current atomic.Pointer[tls.Certificate]
	// content is what was last read, valid or not, so that each change is reported once.
	content []byte
}

// LoadServerCertificate reads the file at path.
func LoadServerCertificate(path string) (*ServerCertificate, error) {
	certificate := &ServerCertificate{path: path}
	_, err := certificate.reload()
	return certificate, err
}

// Get is safe for concurrent use.
func (c *ServerCertificate) Get() *tls.Certificate { return c.current.Load() }

// Watch reads the file periodically and at each of signals, until ctx ends.
func (c *ServerCertificate) Watch(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		case <-time.After(reloadInterval):
		}
		if hasChanged, err := c.reload(); err != nil {
			logger.Warn("the previous TLS certificate stays in use", "file", c.path, "error", err)
		} else if hasChanged {
			logger.Info("reloaded the TLS certificate", "file", c.path, "expiry", c.Get().Leaf.NotAfter)
		}
	}
}

func (c *ServerCertificate) reload() (hasChanged bool, err error) {
	content, err := os.ReadFile(c.path)
	if err != nil || c.Get() != nil && bytes.Equal(content, c.content) {
		return false, err
	}
	c.content = content
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return false, err
	}
	if now := time.Now(); c.Get() != nil {
		checked := certificate.Leaf
		// Clients may have their own copy of the issuer, so one that is already invalid must not block the renewal of a leaf.
		if isValidAt(checked, now) && findInvalidIssuer(c.Get(), now) == nil {
			checked = cmp.Or(findInvalidIssuer(&certificate, now), checked)
		}
		if !isValidAt(checked, now) {
			if now.Before(checked.NotBefore) {
				c.content = nil // the next reload may succeed
			}
			return false, fmt.Errorf("the new certificate %q is valid only from %s to %s",
				checked.Subject, checked.NotBefore.Format(time.RFC3339), checked.NotAfter.Format(time.RFC3339))
		}
		if hasDamagedBlock(content) {
			return false, errors.New("the file has an incomplete or damaged PEM block")
		}
	}
	c.current.Store(&certificate)
	return true, nil
}

func isValidAt(certificate *x509.Certificate, now time.Time) bool {
	return !now.Before(certificate.NotBefore) && !now.After(certificate.NotAfter)
}

// findInvalidIssuer returns nil unless chain has the leaf's issuer, and no copy of it that is valid at now.
// It ignores the certificates above that, which a client may not need, such as the cross-signature of a root.
func findInvalidIssuer(chain *tls.Certificate, now time.Time) (invalid *x509.Certificate) {
	for _, der := range chain.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(der); err == nil && bytes.Equal(issuer.RawSubject, chain.Leaf.RawIssuer) {
			if isValidAt(issuer, now) {
				return nil
			}
			invalid = issuer
		}
	}
	return invalid
}

// hasDamagedBlock finds what tls.X509KeyPair skips, such as the start of an intermediate certificate.
func hasDamagedBlock(content []byte) bool {
	expectedCount := bytes.Count(content, []byte("-----BEGIN"))
	for {
		block, rest := pem.Decode(content)
		if block == nil {
			return expectedCount > 0 || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-"))
		}
		content, expectedCount = rest, expectedCount-1
	}
}
