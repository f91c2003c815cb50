package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
)

// PrepareVolume writes the founding log of the member called name to dataDirectory, if
// that is absent and the member's permit exists. Without a permit it writes nothing,
// so the node starts empty and copies the cell's state.
//
// The log is written before the permit is deleted, so that an unusable volume does not
// consume it. A crash between the two last steps leaves an empty member, which is safe.
func (api *API) PrepareVolume(ctx context.Context, clusterDirectory, name, dataDirectory string) (isBootstrapped bool, err error) {
	if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	staging := filepath.Clean(dataDirectory) + ".bootstrap"
	if err := os.RemoveAll(staging); err != nil {
		return false, err
	}
	defer os.RemoveAll(staging)
	if err := writeFoundingLog(clusterDirectory, name, staging); err != nil {
		return false, err
	}
	if _, err := api.call(ctx, http.MethodDelete, "configmaps/"+formatPermitName(name), nil); errors.Is(err, errNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := os.Rename(staging, dataDirectory); err != nil {
		return false, err
	}
	return true, provision.SyncPath(filepath.Dir(staging))
}

func writeFoundingLog(clusterDirectory, name, dataDirectory string) error {
	node, err := config.LoadNode(clusterDirectory)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(filepath.Join(clusterDirectory, firstChainFileName))
	if err != nil {
		return err
	}
	chain := new(pb.Chain)
	if err := proto.Unmarshal(content, chain); err != nil {
		return fmt.Errorf("%s: %w", firstChainFileName, err)
	}
	return provision.BootstrapMember(dataDirectory, node.Topology, name, chain)
}
