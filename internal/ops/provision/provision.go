// Package provision creates everything that a new cluster needs: credentials,
// tokens and bootstrapped log directories.
//
// The output directory appears atomically and is never overwritten, so a
// cluster is bootstrapped at most once. Every file is private to its owner. The
// authority's key is not written anywhere: no file can issue a certificate.
package provision

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
)

// The names of the tokens that a new cluster has.
const (
	AdminTokenName  = "admin"
	ClientTokenName = "client"
)

// Layout is the path of an output directory. Its methods name the contents.
type Layout string

// GetRoleDirectory returns the --cluster-dir of the nodes that have role.
func (layout Layout) GetRoleDirectory(role pki.Role) string {
	return filepath.Join(string(layout), string(role))
}

// GetDataDirectory returns the --data-dir of the log node called name.
func (layout Layout) GetDataDirectory(name string) string {
	return filepath.Join(string(layout), "data", name)
}

// GetAuthorityPath returns the path of the certificate that clients trust.
func (layout Layout) GetAuthorityPath() string { return filepath.Join(string(layout), "ca.pem") }

// GetTokenPath returns the path of the secret of the token called name.
func (layout Layout) GetTokenPath(name string) string {
	return filepath.Join(string(layout), name+".token")
}

// ReadToken returns the secret of the token called name.
func (layout Layout) ReadToken(name string) (string, error) {
	content, err := os.ReadFile(layout.GetTokenPath(name))
	return strings.TrimSpace(string(content)), err
}

// WriteTopology replaces the list of log nodes in each role's directory.
func (layout Layout) WriteTopology(topology config.Topology) error {
	content, err := json.MarshalIndent(topology, "", "  ")
	for _, role := range pki.ListRoles() {
		// A layout of disk format 1 has no directory for dispatchers.
		if _, statErr := os.Stat(layout.GetRoleDirectory(role)); err == nil && statErr == nil {
			err = renameio.WriteFile(filepath.Join(layout.GetRoleDirectory(role), config.TopologyFileName), append(content, '\n'), 0o600)
		}
	}
	return err
}

// Options describes a new cluster.
type Options struct {
	Chain *pb.Chain
	Cells []config.Cell
	// GatewayHosts are added to loopback in the gateways' certificate.
	GatewayHosts []string
}

// Create writes a new cluster to layout, which must be absent or empty.
func Create(layout Layout, options Options) error {
	if err := config.ValidateChain(options.Chain); err != nil {
		return err
	}
	return CreateDirectory(layout, func(staging Layout) error { return writeCluster(staging, options) })
}

// CreateCredentials is Create without the data directories. It returns the chain
// that BootstrapMember needs to write them elsewhere.
func CreateCredentials(layout Layout, options Options) (chain *pb.Chain, err error) {
	if err := config.ValidateChain(options.Chain); err != nil {
		return nil, err
	}
	err = CreateDirectory(layout, func(staging Layout) error {
		chain, err = writeCredentials(staging, newTopology(options.Cells), options)
		return err
	})
	return chain, err
}

// CreateCertificates writes a new authority's certificates to layout, which must
// be absent or empty. They replace those of an existing cluster in a rotation.
func CreateCertificates(layout Layout, gatewayHosts []string) error {
	return CreateDirectory(layout, func(staging Layout) error { return writeCertificates(staging, gatewayHosts) })
}

// CreateRestored is Create for a cluster that already has an ID and a chain. fill writes the
// data directories, and adds tokens to that chain; tokenSuffix makes their names unique.
func CreateRestored(layout Layout, topology config.Topology, gatewayHosts []string, tokenSuffix string, fill func(staging Layout, tokens []*pb.Token) error) error {
	return CreateDirectory(layout, func(staging Layout) error {
		chain, err := writeCredentials(staging, topology, Options{Chain: &pb.Chain{}, GatewayHosts: gatewayHosts})
		if err != nil {
			return err
		}
		for _, token := range chain.Tokens {
			token.Name += tokenSuffix
		}
		return fill(staging, chain.Tokens)
	})
}

// CreateDirectory makes what fill writes private and durable, and then visible.
func CreateDirectory(layout Layout, fill func(staging Layout) error) error {
	target := filepath.Clean(string(layout))
	if entries, err := os.ReadDir(target); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; existing credentials and data are never overwritten", target)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(filepath.Dir(target), ".vireo-incomplete-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := fill(Layout(staging)); err != nil {
		return err
	}
	if err := filepath.WalkDir(staging, sealEntry); err != nil {
		return err
	}
	// Remove fails on a directory that has gained content since the check.
	if err := os.Remove(target); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(staging, target); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(target))
}

func sealEntry(path string, entry fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	mode := fs.FileMode(0o600)
	if entry.IsDir() {
		mode = 0o700
	}
	return errors.Join(os.Chmod(path, mode), SyncPath(path))
}

func writeCluster(layout Layout, options Options) error {
	topology := newTopology(options.Cells)
	chain, err := writeCredentials(layout, topology, options)
	if err != nil {
		return err
	}
	for _, group := range topology.Cells {
		for _, member := range group.Members {
			if err := BootstrapMember(layout.GetDataDirectory(member.Name), topology, member.Name, chain); err != nil {
				return fmt.Errorf("bootstrap %s: %w", member.Name, err)
			}
		}
	}
	return nil
}

func newTopology(cells []config.Cell) config.Topology {
	return config.Topology{ClusterID: strings.ToLower(rand.Text()[:16]), Cells: cells}
}

// writeCredentials returns the cluster's first chain, which holds the tokens' hashes.
func writeCredentials(layout Layout, topology config.Topology, options Options) (*pb.Chain, error) {
	if err := writeCertificates(layout, options.GatewayHosts); err != nil {
		return nil, err
	}
	metricsToken := secret.Generate()
	for _, role := range pki.ListRoles() {
		if err := metricsToken.Save(filepath.Join(layout.GetRoleDirectory(role), config.MetricsTokenFileName)); err != nil {
			return nil, err
		}
	}
	adminSecret, adminToken := config.GenerateToken(AdminTokenName, nil, true)
	clientSecret, clientToken := config.GenerateToken(ClientTokenName, []string{config.AllStreams}, false)
	chain := proto.CloneOf(options.Chain)
	chain.Version, chain.Tokens = 1, []*pb.Token{adminToken, clientToken}
	chain.FeatureLevel = feature.ComputeLevel(nil, chain)
	return chain, errors.Join(
		layout.WriteTopology(topology),
		secret.Generate().Save(filepath.Join(layout.GetRoleDirectory(pki.RoleWorker), config.HandlerTokenFileName)),
		writeFile(layout.GetTokenPath(AdminTokenName), []byte(adminSecret+"\n")),
		writeFile(layout.GetTokenPath(ClientTokenName), []byte(clientSecret+"\n")))
}

func writeCertificates(layout Layout, gatewayHosts []string) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	for _, role := range pki.ListRoles() {
		credentials, err := authority.Issue(role)
		if err != nil {
			return err
		}
		if err := writeFile(filepath.Join(layout.GetRoleDirectory(role), config.CredentialsFileName), credentials.EncodePEM()); err != nil {
			return err
		}
	}
	server, err := authority.IssueServer(append([]string{"localhost", "127.0.0.1", "::1"}, gatewayHosts...))
	if err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(layout.GetRoleDirectory(pki.RoleGateway), config.ServerCertificateFileName), server),
		writeFile(layout.GetAuthorityPath(), authority.EncodeCertificate()))
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// BootstrapMember writes the first data directory of the log node called name. It must
// be called at most once per member, with the chain that CreateCredentials returned.
func BootstrapMember(dataDirectory string, topology config.Topology, name string, chain *pb.Chain) error {
	_, index, isFound := topology.FindMember(name)
	if !isFound {
		return fmt.Errorf("the cluster has no log node named %q", name)
	}
	return cell.Bootstrap(dataDirectory, cell.BootstrapOptions{
		ClusterID: topology.ClusterID, Cell: index, CellCount: len(topology.Cells), Name: name, Members: topology.Cells[index].Members, Chain: chain,
	})
}

// SyncPath makes the file or directory at path durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
