package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
)

const (
	// firstChainFileName, in the log nodes' Secret, is the content of the first log entry.
	firstChainFileName = "first-chain.pb"
	instanceLabel      = "app.kubernetes.io/instance"
)

// ErrNoCluster means that the release has no credentials.
var ErrNoCluster = errors.New("the cluster has no credentials")

func formatSecretName(release string, role pki.Role) string { return release + "-" + string(role) }

func formatPermitName(memberName string) string { return memberName + "-bootstrap" }

// CheckCluster returns nil if the credentials of release exist, and their cells agree with cells. restore is nil unless one is requested.
func (api *API) CheckCluster(ctx context.Context, release string, cells []config.Cell, restore *Restore) error {
	name := formatSecretName(release, pki.RoleLog)
	secret, err := api.readSecret(ctx, name)
	if errors.Is(err, errNotFound) {
		return fmt.Errorf("%w: the Secret %s does not exist", ErrNoCluster, name)
	} else if err != nil {
		return err
	}
	topology, err := config.ParseTopology(secret.Data[config.TopologyFileName])
	if err != nil {
		return fmt.Errorf("%s in the Secret %s: %w", config.TopologyFileName, name, err)
	}
	if err := checkCells(topology, cells); err != nil {
		return err
	}
	return checkRestore(release, secret, restore)
}

func newFewerCellsError(listedCount, existingCount int) error {
	return fmt.Errorf("log.cells is %d, but the cluster has %d cells, and that cannot change except by adding some", listedCount, existingCount)
}

// checkCells lets cells omit added ones, which checkCellsAreUnused then tests.
func checkCells(topology config.Topology, cells []config.Cell) error {
	existing := topology.Cells
	if len(cells) < topology.CountOriginalCells() {
		return newFewerCellsError(len(cells), len(existing))
	}
	for index, cell := range existing[:min(len(existing), len(cells))] {
		if !slices.Equal(cell.Members, cells[index].Members) {
			return fmt.Errorf("the members of cell %d cannot change: the cluster has %v, and the values give %v", index, cell.Members, cells[index].Members)
		}
		if cell.GetPartition() != cells[index].GetPartition() {
			return fmt.Errorf("the partition of cell %d cannot change from %d to %d; set log.cellsPerPartition to the %d cells of the first partition",
				index, cell.GetPartition(), cells[index].GetPartition(), len(slices.DeleteFunc(config.ListPartitions(existing), func(partition int) bool { return partition > 0 })))
		}
	}
	return nil
}

// CreateCluster stores a new cluster's permits and credentials. The log nodes' Secret
// is last, so that no log node starts unless all of the others exist. restore is nil for an empty cluster.
func (api *API) CreateCluster(ctx context.Context, release string, options provision.Options, restore *Restore) error {
	secrets, err := generateSecrets(release, options)
	if err == nil && restore != nil {
		secrets[0].Data[restoreFileName], err = json.Marshal(restore)
	}
	if err != nil {
		return err
	}
	labels := map[string]string{instanceLabel: release}
	create := func(resource string, value object) error {
		value.Metadata.Labels = labels
		if err := api.createObject(ctx, resource, value); err != nil {
			return fmt.Errorf("%w\nNothing was replaced. If this cluster has data, restore the Secret %s. If it never ran, start again after:\n"+
				"  kubectl delete secret,configmap -l %s=%s", err, formatSecretName(release, pki.RoleLog), instanceLabel, release)
		}
		return nil
	}
	// The permits follow the other Secrets, any of which shows that a cluster exists.
	for _, secret := range secrets[1:] {
		if err := create("secrets", secret); err != nil {
			return err
		}
	}
	for _, cell := range options.Cells {
		for _, member := range cell.Members {
			if err := create("configmaps", object{Metadata: metadata{Name: formatPermitName(member.Name)}}); err != nil {
				return err
			}
		}
	}
	return create("secrets", secrets[0])
}

// generateSecrets returns one Secret for each directory of `vireo init`, and one for
// the files beside them. The first is the log nodes'.
func generateSecrets(release string, options provision.Options) ([]object, error) {
	directory, err := os.MkdirTemp("", "vireo-credentials-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	layout := provision.Layout(filepath.Join(directory, "cluster"))
	var chain *pb.Chain
	err = provision.CreateWithData(layout, options, func(_ provision.Layout, _ config.Topology, firstChain *pb.Chain) error {
		chain = firstChain // each log node writes its own data
		return nil
	})
	if err != nil {
		return nil, err
	}
	log, logErr := packDirectory(formatSecretName(release, pki.RoleLog), layout.GetRoleDirectory(pki.RoleLog))
	admin, adminErr := packDirectory(release+"-admin", string(layout))
	log.Data[firstChainFileName], err = proto.Marshal(chain)
	var stagesErr error
	log.Data[stagesFileName], stagesErr = proto.Marshal(&pb.Chain{Stages: chain.GetStages()})
	secrets, err := []object{log, admin}, errors.Join(err, stagesErr, logErr, adminErr)
	for _, role := range pki.ListRoles() {
		if role != pki.RoleLog {
			secret, packErr := packDirectory(formatSecretName(release, role), layout.GetRoleDirectory(role))
			secrets, err = append(secrets, secret), errors.Join(err, packErr)
		}
	}
	return secrets, err
}

// packDirectory returns a Secret with the files of directory, without its subdirectories.
func packDirectory(name, directory string) (object, error) {
	secret := object{Metadata: metadata{Name: name}, Data: map[string][]byte{}}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if err == nil && !entry.IsDir() {
			secret.Data[entry.Name()], err = os.ReadFile(filepath.Join(directory, entry.Name()))
		}
	}
	return secret, err
}
