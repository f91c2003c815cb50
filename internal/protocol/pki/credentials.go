// Package pki issues and loads the certificates of a cluster.
//
// One authority signs every certificate of one cluster. A node certificate
// carries its role as a DNS name under the reserved .invalid domain, so that
// standard host name verification checks the role and no certificate depends
// on a node's address.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// Role is what a node may do in its cluster.
type Role string

// The roles of a node.
const (
	RoleLog        Role = "log"
	RoleGateway    Role = "gateway"
	RoleWorker     Role = "worker"
	RoleDispatcher Role = "dispatcher"
)

// ListRoles returns every role.
func ListRoles() []Role { return []Role{RoleLog, RoleGateway, RoleWorker, RoleDispatcher} }

const roleDomain = ".role.vireo.invalid"

// DNSName returns the subject alternative name that proves the role.
func (role Role) DNSName() string { return string(role) + roleDomain }

// Credentials let a node prove its role and verify its peers. They are
// immutable and safe for concurrent use.
type Credentials struct {
	Role        Role
	Certificate tls.Certificate
	// Roots holds the cluster's authority, and a second one during a rotation.
	Roots *x509.CertPool
	// AuthorityExpiry is that of the authority that signed Certificate.
	AuthorityExpiry time.Time

	bundle []byte
}

// EncodePEM returns the certificate, the authority's certificate and the
// private key, in the form that Load reads.
func (credentials *Credentials) EncodePEM() []byte { return credentials.bundle }

// Load reads credentials from the PEM file at path. Every certificate after the
// first is a trusted authority.
func Load(path string) (*Credentials, error) {
	bundle, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	credentials, err := parseCredentials(bundle)
	if err != nil {
		return nil, fmt.Errorf("credentials %s: %w", path, err)
	}
	return credentials, nil
}

func parseCredentials(bundle []byte) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(bundle, bundle)
	if err != nil {
		return nil, err
	}
	if len(certificate.Certificate) == 1 {
		return nil, errors.New("found one certificate, expected the node's and then its authority's")
	}
	roots := x509.NewCertPool()
	for _, der := range certificate.Certificate[1:] {
		root, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		roots.AddCert(root)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots})
	if err != nil {
		return nil, err
	}
	role := ReadRole(certificate.Leaf)
	if role == "" {
		return nil, fmt.Errorf("certificate %q names no role", certificate.Leaf.Subject.CommonName)
	}
	certificate.Certificate = certificate.Certificate[:1]
	return &Credentials{Role: role, Certificate: certificate, Roots: roots, AuthorityExpiry: chains[0][len(chains[0])-1].NotAfter, bundle: bundle}, nil
}

// ReadRole returns the role in a node certificate, or "" if it has none.
func ReadRole(certificate *x509.Certificate) Role {
	for _, name := range certificate.DNSNames {
		if role, found := strings.CutSuffix(name, roleDomain); found {
			return Role(role)
		}
	}
	return ""
}
