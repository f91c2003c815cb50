package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
)

// ReadTopology returns the topology in the Secret of the release's log nodes.
func (api *API) ReadTopology(ctx context.Context, release string) (config.Topology, error) {
	secret, err := api.readSecret(ctx, formatSecretName(release, pki.RoleLog))
	if err != nil {
		return config.Topology{}, err
	}
	return config.ParseTopology(secret.Data[config.TopologyFileName])
}

// WriteTopology replaces the topology in the Secret of every role. Running pods get the file without a restart.
func (api *API) WriteTopology(ctx context.Context, release string, topology config.Topology) error {
	content, err := topology.Encode()
	if err != nil {
		return err
	}
	// prepareCells needs the log nodes' Secret to be last.
	for _, role := range slices.Backward(pki.ListRoles()) {
		if err := api.patchSecret(ctx, formatSecretName(release, role), map[string][]byte{config.TopologyFileName: content}); err != nil {
			return err
		}
	}
	return nil
}

// patchSecret keeps the other files.
func (api *API) patchSecret(ctx context.Context, name string, files map[string][]byte) error {
	patch, err := json.Marshal(map[string]any{"data": files})
	if err != nil {
		return err
	}
	if _, err := api.call(ctx, http.MethodPatch, "secrets/"+name, patch); err != nil {
		return fmt.Errorf("update the Secret %s: %w", name, err)
	}
	return nil
}
