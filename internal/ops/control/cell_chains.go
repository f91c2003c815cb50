package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/feature"
)

// optionalReadTimeout bounds a read that a command can do without.
const optionalReadTimeout = time.Second

// cellChains has the chain of each active cell, at the cell's index.
type cellChains []*pb.Chain

// readChains reads cell 0 last, so a copy is newer than cell 0's chain only if cell 0 has lost a change.
func readChains(ctx context.Context, admin pb.AdminClient) (cellChains, error) {
	first, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	uncounted := readOptionalChain(ctx, admin, first.CellCount)
	chains := make(cellChains, first.CellCount)
	for cell := len(chains) - 1; cell >= 0; cell-- {
		chains[cell], err = admin.GetChain(ctx, &pb.GetChainRequest{Cell: uint32(cell)})
		if err != nil {
			return nil, err
		}
	}
	if uncounted.CountActiveAddedCells() > chains[0].CountActiveAddedCells() {
		chains = slices.Concat(chains, cellChains{uncounted}) // cell 0 has lost the activation
	}
	return chains, nil
}

// FetchAvailableChain returns the chain of the first of cellCount cells that answers.
func FetchAvailableChain(ctx context.Context, admin pb.AdminClient, cellCount int) (chain *pb.Chain, err error) {
	err = RetryCall(ctx, func() (err error) {
		for cell := range uint32(cellCount) {
			if chain, err = admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell}); err == nil {
				break
			}
		}
		return err
	})
	return chain, err
}

// readOptionalChain returns nil if cell does not exist or does not answer.
func readOptionalChain(ctx context.Context, admin pb.AdminClient, cell uint32) *pb.Chain {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	chain, _ := admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell})
	return chain
}

// synchronize gives every cell the newest chain, under one version. Cell 0 comes first, so that no copy overtakes it.
func (chains cellChains) synchronize(ctx context.Context, admin pb.AdminClient) (err error) {
	source := proto.CloneOf(route.FindNewest(chains))
	for _, chain := range chains {
		source.Version = max(source.Version, chain.Version)
		if !hasContent(chain, source) {
			source.Version = max(source.Version, chain.Version+1)
		}
	}
	for cell, current := range chains {
		chains[cell], err = raiseChain(ctx, admin, uint32(cell), current, source)
		if err != nil {
			return fmt.Errorf("cell %d: %w", cell, err)
		}
	}
	return nil
}

// raiseChain gives cell the content of source, and at least its version. It fails with codes.Aborted unless cell still has current.
func raiseChain(ctx context.Context, admin pb.AdminClient, cell uint32, current, source *pb.Chain) (_ *pb.Chain, err error) {
	for err == nil && (current.Version < source.Version || !hasContent(current, source)) {
		next := buildCopy(current, source)
		next.Version = max(next.Version, source.Version)
		current, err = admin.ApplyChain(ctx, &pb.ApplyChainRequest{
			Cell: cell, Chain: next, IsCopy: true, PreviousVersion: current.Version, FeatureLevel: feature.Supported,
		})
	}
	return current, err
}

// buildCopy returns the successor of current that has the content of source.
func buildCopy(current, source *pb.Chain) *pb.Chain {
	next := proto.CloneOf(source)
	next.Version, next.FeatureLevel = current.Version+1, max(source.FeatureLevel, current.FeatureLevel)
	return next
}

// hasContent reports whether a copy of source would change only the version of current.
func hasContent(current, source *pb.Chain) bool {
	next := buildCopy(current, source)
	next.Version = current.Version
	return proto.Equal(next, current)
}
