package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
)

// formatChainFileName names, in the log nodes' Secret, the content of the first log entry of an added cell.
func formatChainFileName(cell int) string { return fmt.Sprintf("cell-%d-chain.pb", cell) }

// LoadAdminConfig returns the configuration of a client that reaches the release's gateways at url with the admin token.
func (api *API) LoadAdminConfig(ctx context.Context, release, url string) (client.Config, error) {
	secret, err := api.readSecret(ctx, release+"-admin")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(secret.Data["ca.pem"])
	token := strings.TrimSpace(string(secret.Data["admin.token"]))
	return client.Config{Addresses: []string{url}, Token: token, TLS: &tls.Config{RootCAs: roots}}, err
}

// PrepareCells lets the log nodes of those of cells that the release lacks start, from the result of fetchChain. It calls
// that only if there are any. The log nodes' topology changes last, so a repeated call completes an interrupted one.
func (api *API) PrepareCells(ctx context.Context, release string, cells []config.Cell, fetchChain func() (*pb.Chain, error)) error {
	topology, err := api.ReadTopology(ctx, release)
	if err != nil || len(cells) <= len(topology.Cells) {
		return err
	}
	addedCount := topology.AddedCellCount + len(cells) - len(topology.Cells)
	if addedCount > config.MaxAddedCellCount {
		return fmt.Errorf("the values add %d cells to those of the first install, limit is %d", addedCount, config.MaxAddedCellCount)
	}
	chain, err := fetchChain()
	if err != nil {
		return fmt.Errorf("read the configuration for the new cells: %w", err)
	}
	chain.Version = 1
	encodedChain, err := proto.Marshal(chain)
	if err != nil {
		return err
	}
	files := map[string][]byte{}
	for cell := len(topology.Cells); cell < len(cells); cell++ {
		files[formatChainFileName(cell)] = encodedChain
		for _, member := range cells[cell].Members {
			permit := object{Metadata: metadata{Name: formatPermitName(member.Name), Labels: map[string]string{instanceLabel: release}}}
			if err := api.createObject(ctx, "configmaps", permit); err != nil && !errors.Is(err, errExists) {
				return err
			}
		}
	}
	if err := api.patchSecret(ctx, formatSecretName(release, pki.RoleLog), files); err != nil {
		return err
	}
	if chain.CountActiveAddedCells() >= topology.AddedCellCount { // otherwise former members may still lack an addition
		topology.ListingHistoryIDs = topology.HistoryIDs
	}
	topology.Cells, topology.AddedCellCount = cells, addedCount
	return api.WriteTopology(ctx, release, topology)
}
