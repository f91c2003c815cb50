package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	validity = 10 * 365 * 24 * time.Hour
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority signs the certificates of one cluster.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// NewAuthority generates a self-signed authority.
func NewAuthority() (*Authority, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Vireo cluster authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// EncodeCertificate returns the PEM certificate that clients must trust.
func (authority *Authority) EncodeCertificate() []byte {
	return encodeCertificate(authority.certificate)
}

// Issue returns new credentials for nodes of the given role.
func (authority *Authority) Issue(role Role) (*Credentials, error) {
	bundle, err := authority.issueBundle(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "Vireo " + string(role) + " node"},
		DNSNames:    []string{role.DNSName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, err
	}
	return parseCredentials(bundle)
}

// IssueServer returns a PEM certificate chain and private key for serving
// clients at hosts, which are DNS names or IP addresses. It grants no role.
func (authority *Authority) IssueServer(hosts []string) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Vireo API"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if strings.HasSuffix(strings.ToLower(host), roleDomain) {
			return nil, fmt.Errorf("host %q is in the domain that is reserved for roles", host)
		}
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return authority.issueBundle(template)
}

func (authority *Authority) issueBundle(template *x509.Certificate) ([]byte, error) {
	certificate, key, err := createCertificate(template, authority)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	return slices.Concat(encodeCertificate(certificate), authority.EncodeCertificate(), keyPEM), nil
}

// createCertificate generates a key and certifies it. A nil issuer makes the
// certificate self-signed.
func createCertificate(template *x509.Certificate, issuer *Authority) (*x509.Certificate, crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate private key: %w", err)
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(validity)
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(der)
	return certificate, key, err
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}
