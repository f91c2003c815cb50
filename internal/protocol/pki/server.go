package pki

import (
	"bytes"
	"context"
	"crypto/tls"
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
		if leaf := certificate.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
			if now.Before(leaf.NotBefore) {
				c.content = nil // the next reload may succeed
			}
			return false, fmt.Errorf("the new certificate is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
		}
		if hasDamagedBlock(content) {
			return false, errors.New("the file has an incomplete or damaged PEM block")
		}
	}
	c.current.Store(&certificate)
	return true, nil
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
