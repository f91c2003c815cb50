package route

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// FindNewest returns the newest of chains, which has each cell's current chain, or nil, at the cell's index.
//
// A copy never has a higher version than its content had in cell 0, but can have a lower one. The lists
// that only grow therefore come before the version, and a copy wins a tie.
//
// If any chain has a partial change, it returns a new chain with all of those, under the next version.
func FindNewest(chains []*pb.Chain) (newest *pb.Chain) {
	for _, chain := range chains {
		order := cmp.Or(
			len(chain.GetStages())-len(newest.GetStages()),
			len(chain.GetStreams())-len(newest.GetStreams()),
			len(chain.GetAddedCells())-len(newest.GetAddedCells()),
			chain.CountActiveAddedCells()-newest.CountActiveAddedCells(),
			cmp.Compare(GetBaseVersion(chain), GetBaseVersion(newest)))
		if chain != nil && order >= 0 {
			newest = chain
		}
	}
	if slices.ContainsFunc(chains, func(chain *pb.Chain) bool { return chain.GetPartialChange() != nil }) {
		return mergePartialChanges(newest, chains)
	}
	return newest
}

// GetBaseVersion returns the version of chain before its partial change, if it has one.
func GetBaseVersion(chain *pb.Chain) uint64 {
	if change := chain.GetPartialChange(); change != nil {
		return min(change.BaseVersion, chain.Version)
	}
	return chain.GetVersion()
}

func mergePartialChanges(newest *pb.Chain, chains []*pb.Chain) *pb.Chain {
	merged := proto.CloneOf(newest)
	merged.PartialChange = nil
	for _, chain := range chains {
		merged.Version = max(merged.Version, chain.GetVersion()+1)
		if change := chain.GetPartialChange(); change != nil {
			merged.FeatureLevel = max(merged.FeatureLevel, chain.FeatureLevel)
			RemoveTokens(merged, change.RevokedDigests)
			CopyNewerHolds(merged, chain)
		}
	}
	return merged
}

// RemoveTokens removes the tokens with digests from chain. It keeps the last admin token, since two could have revoked each other.
func RemoveTokens(chain *pb.Chain, digests [][]byte) {
	for _, digest := range digests {
		remaining := slices.DeleteFunc(slices.Clone(chain.Tokens), func(token *pb.Token) bool { return bytes.Equal(token.Sha256, digest) })
		if slices.ContainsFunc(remaining, (*pb.Token).GetAdmin) || !slices.ContainsFunc(chain.Tokens, (*pb.Token).GetAdmin) {
			chain.Tokens = remaining
		}
	}
}

// CopyNewerHolds gives each stage of target the hold that it has in source, if that has a higher version. A hold wins a tie.
func CopyNewerHolds(target, source *pb.Chain) {
	for id, stage := range target.Stages[:min(len(target.Stages), len(source.Stages))] {
		other := source.Stages[id]
		if other.Name == stage.Name && (other.HoldVersion > stage.HoldVersion || other.HoldVersion == stage.HoldVersion && other.Held) {
			stage.Held, stage.HoldVersion = other.Held, other.HoldVersion
		}
	}
}
