package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/feature"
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

// checkCellsAreUnused fails if the cluster has, or may have, registered a cell beyond the first keptCount.
func checkCellsAreUnused(ctx context.Context, admin pb.AdminClient, topology config.Topology, keptCount int) error {
	for cell, activeCount := uint32(0), uint32(1); cell < activeCount; cell++ {
		var chain *pb.Chain
		err := control.RetryCall(ctx, func() (err error) {
			chain, err = admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell})
			if err != nil {
				return err
			}
			if registeredCount := topology.CountOriginalCells() + len(chain.AddedCells); registeredCount > keptCount {
				return newFewerCellsError(keptCount, registeredCount)
			}
			// A cell that may have lost an addition in a forced recovery refuses every change.
			chain.Version++
			_, err = admin.ApplyChain(ctx, &pb.ApplyChainRequest{Cell: cell, Chain: chain, DryRun: true, FeatureLevel: feature.Supported})
			return err
		})
		if err != nil {
			return err
		}
		activeCount = uint32(topology.CountOriginalCells() + chain.CountActiveAddedCells())
	}
	return nil
}

// prepareCells makes the release's topology list cells. It lets the log nodes of new ones start from chain, and drops those that
// have passed checkCellsAreUnused. The log nodes' topology changes last, so a repeated call completes an interrupted one.
func (api *API) prepareCells(ctx context.Context, release string, cells []config.Cell, chain *pb.Chain) error {
	secret, err := api.readSecret(ctx, formatSecretName(release, pki.RoleLog))
	if err != nil {
		return err
	}
	topology, err := config.ParseTopology(secret.Data[config.TopologyFileName])
	if err != nil || len(cells) == len(topology.Cells) {
		return err
	}
	addedCount := topology.AddedCellCount + len(cells) - len(topology.Cells)
	if addedCount > config.MaxAddedCellCount {
		return fmt.Errorf("the values add %d cells to those of the first install, limit is %d", addedCount, config.MaxAddedCellCount)
	}
	chain = proto.CloneOf(chain)
	chain.Version = 1
	encodedChain, err := proto.Marshal(chain)
	if err != nil {
		return err
	}
	pods, err := api.listPods(ctx, release, pki.RoleLog)
	if err != nil {
		return err
	}
	files := map[string][]byte{}
	for cell := len(topology.Cells); cell < len(cells); cell++ {
		// Some volumes of an abandoned addition may remain. With new permits the others would begin a second
		// history, of which Raft could take a remaining log for a prefix.
		if secret.Data[formatChainFileName(cell)] != nil {
			continue
		}
		files[formatChainFileName(cell)] = encodedChain
		for _, member := range cells[cell].Members {
			// A pod of an abandoned addition has had its permit, and would keep a second one until its next start.
			if slices.ContainsFunc(pods, func(p pod) bool { return p.Metadata.Name == member.Name && !p.isTerminating() }) {
				continue
			}
			permit := object{Metadata: metadata{Name: formatPermitName(member.Name), Labels: map[string]string{instanceLabel: release}}}
			if err := api.createObject(ctx, "configmaps", permit); err != nil && !errors.Is(err, errExists) {
				return err
			}
		}
	}
	if err := api.patchSecret(ctx, formatSecretName(release, pki.RoleLog), files); err != nil {
		return err
	}
	if len(cells) > len(topology.Cells) && chain.CountActiveAddedCells() >= topology.AddedCellCount { // otherwise former members may still lack an addition
		topology.ListingHistoryIDs = topology.HistoryIDs
	}
	topology.Cells, topology.AddedCellCount = cells, addedCount
	return api.WriteTopology(ctx, release, topology)
}
