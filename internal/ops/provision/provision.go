// Package provision creates everything that a new cluster needs: credentials,
// tokens and bootstrapped log directories.
//
// The output appears only once it is complete and is never overwritten, so a
// cluster is bootstrapped at most once. Every file is private to its owner. The
// authority's key is not written anywhere: no file can issue a certificate.
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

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

// Exists reports whether the directory holds a cluster, or cannot be read.
func (layout Layout) Exists() bool {
	_, err := os.Stat(filepath.Join(layout.GetRoleDirectory(pki.RoleLog), config.TopologyFileName))
	return !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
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
func (layout Layout) WriteTopology(topology config.Topology) (err error) {
	for _, role := range pki.ListRoles() {
		// A layout of disk format 1 has no directory for dispatchers.
		if _, statErr := os.Stat(layout.GetRoleDirectory(role)); err == nil && statErr == nil {
			err = WriteTopologyFile(layout.GetRoleDirectory(role), topology)
		}
	}
	return err
}

// WriteTopologyFile replaces the topology in one role's directory.
func WriteTopologyFile(directory string, topology config.Topology) error {
	content, err := topology.Encode()
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, config.TopologyFileName), content, 0o600)
}

// Options describes a new cluster.
type Options struct {
	Chain *pb.Chain
	Cells []config.Cell
	// Spares get no data directory.
	Spares []config.Member
	// GatewayHosts are added to loopback in the gateways' certificate.
	GatewayHosts []string
	// ClusterID is set only by a restore. A new cluster draws its own.
	ClusterID string
	// AddedCellCount is that of config.Topology, and is set only by a restore.
	AddedCellCount int
	// HistoryID is that of every cell, and is set only by a restore.
	HistoryID uint64
}

// Create writes a new cluster to layout, which must be absent or empty.
func Create(layout Layout, options Options) error {
	return CreateWithData(layout, options, bootstrapMembers)
}

// DataWriter adds the log nodes' data to staging. chain is Options.Chain with the new tokens.
type DataWriter func(staging Layout, topology config.Topology, chain *pb.Chain) error

// CreateWithData is Create with other data directories than those of a new cluster.
func CreateWithData(layout Layout, options Options, writeData DataWriter) error {
	if err := config.ValidateChain(options.Chain); err != nil {
		return err
	}
	topology := config.Topology{ClusterID: cmp.Or(options.ClusterID, strings.ToLower(rand.Text()[:16])), Cells: options.Cells}
	topology.AddedCellCount, topology.Spares = options.AddedCellCount, options.Spares
	if options.HistoryID != 0 {
		topology.HistoryIDs = map[int]uint64{}
		for cellIndex := range options.Cells {
			topology.HistoryIDs[cellIndex] = options.HistoryID
		}
	}
	return CreateDirectory(string(layout), func(staging string) error {
		chain, err := writeCredentials(Layout(staging), topology, options)
		if err != nil {
			return err
		}
		return writeData(Layout(staging), topology, chain)
	})
}

// CreateCertificates writes a new authority's certificates to layout, which must
// be absent or empty. They replace those of an existing cluster in a rotation.
func CreateCertificates(layout Layout, gatewayHosts []string) error {
	return CreateDirectory(string(layout), func(staging string) error { return writeCertificates(Layout(staging), gatewayHosts) })
}

func bootstrapMembers(layout Layout, topology config.Topology, chain *pb.Chain) error {
	for _, group := range topology.Cells {
		if err := bootstrapCell(layout, topology, group, chain); err != nil {
			return err
		}
	}
	return nil
}

func bootstrapCell(layout Layout, topology config.Topology, group config.Cell, chain *pb.Chain) error {
	for _, member := range group.Members {
		if err := BootstrapMember(layout.GetDataDirectory(member.Name), topology, member.Name, chain); err != nil {
			return fmt.Errorf("bootstrap %s: %w", member.Name, err)
		}
	}
	return nil
}

// BootstrapLastCell writes the data directories of a cell that is about to be added to a cluster with chain.
func BootstrapLastCell(layout Layout, topology config.Topology, chain *pb.Chain) error {
	first := proto.CloneOf(chain)
	first.Version = 1
	return bootstrapCell(layout, topology, topology.Cells[len(topology.Cells)-1], first)
}

// CreateCell writes topology, and the data directories of its last cell, to layout, which must be absent or empty.
func CreateCell(layout Layout, topology config.Topology, chain *pb.Chain) error {
	return CreateDirectory(string(layout), func(staging string) error {
		return errors.Join(WriteTopologyFile(staging, topology), BootstrapLastCell(Layout(staging), topology, chain))
	})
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
// be called at most once per member, with the arguments that a DataWriter received.
func BootstrapMember(dataDirectory string, topology config.Topology, name string, chain *pb.Chain) error {
	_, index, isFound := topology.FindMember(name)
	if !isFound {
		return fmt.Errorf("the cluster has no log node named %q", name)
	}
	return cell.Bootstrap(dataDirectory, cell.BootstrapOptions{
		ClusterID: topology.ClusterID, Cell: index, CellCount: topology.CountOriginalCells(), Name: name,
		Members: topology.Cells[index].Members, Chain: chain,
	})
}
