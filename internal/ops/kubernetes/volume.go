package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
)

// Volume describes the volume of one log node.
type Volume struct {
	MemberName string
	// ClusterDirectory holds the log nodes' Secret.
	ClusterDirectory, DataDirectory string
	// BackupDirectory is read only for the first volume of a restored cluster's member.
	BackupDirectory string
	// Report receives the list of the cell's requests in doubt after a restore.
	Report io.Writer
}

// PrepareVolume writes the member's first data directory, if that is absent and the member's
// permit exists. Without a permit it writes nothing, so the node starts empty and copies the
// cell's state.
//
// The data is written before the permit is deleted, so that an unusable volume does not
// consume it. A crash between the two last steps leaves an empty member, which is safe.
func (api *API) PrepareVolume(ctx context.Context, volume Volume) (isBootstrapped bool, err error) {
	permitPath := "configmaps/" + formatPermitName(volume.MemberName)
	if _, err := os.Stat(volume.DataDirectory); err == nil {
		// An install over existing volumes creates permits too, with which later volumes would start a second cluster.
		if _, err := api.call(ctx, http.MethodDelete, permitPath, nil); err != nil && !errors.Is(err, errNotFound) {
			return false, fmt.Errorf("delete the bootstrap permit, if it is left: %w", err)
		}
		return false, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	staging := filepath.Clean(volume.DataDirectory) + ".bootstrap"
	if err := os.RemoveAll(staging); err != nil {
		return false, err
	}
	defer os.RemoveAll(staging)
	_, err = api.call(ctx, http.MethodGet, permitPath, nil)
	if err == nil {
		err = volume.writeFirstData(ctx, staging)
	}
	if err == nil {
		_, err = api.call(ctx, http.MethodDelete, permitPath, nil)
	}
	if errors.Is(err, errNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = provision.RenameDurably(staging, volume.DataDirectory)
	return err == nil, err
}

func (v Volume) writeFirstData(ctx context.Context, directory string) error {
	node, err := config.LoadNode(v.ClusterDirectory)
	if err != nil {
		return err
	}
	_, cell, _ := node.FindMember(v.MemberName)
	content, err := os.ReadFile(filepath.Join(v.ClusterDirectory, formatChainFileName(cell)))
	isAdded := !errors.Is(err, fs.ErrNotExist)
	if !isAdded {
		content, err = os.ReadFile(filepath.Join(v.ClusterDirectory, firstChainFileName))
	}
	if err != nil {
		return err
	}
	chain := new(pb.Chain)
	if err := proto.Unmarshal(content, chain); err != nil {
		return fmt.Errorf("the first chain of cell %d: %w", cell, err)
	}
	encodedRestore, err := os.ReadFile(filepath.Join(v.ClusterDirectory, restoreFileName))
	if isAdded || errors.Is(err, fs.ErrNotExist) {
		return provision.BootstrapMember(directory, node.Topology, v.MemberName, chain)
	} else if err != nil {
		return err
	}
	var restore Restore
	if err := json.Unmarshal(encodedRestore, &restore); err != nil {
		return fmt.Errorf("%s: %w", restoreFileName, err)
	}
	return v.writeRestoredData(ctx, directory, node.Topology, chain, restore)
}
