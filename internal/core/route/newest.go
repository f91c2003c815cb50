package route

import (
	"cmp"

	pb "example.com/vireo/api/vireov1"
)

// FindNewest returns the newest of chains, which has each cell's current chain, or nil, at the cell's index.
//
// A copy never has a higher version than its content had in cell 0, but can have a lower one. The lists
// that only grow therefore come before the version, and a copy wins a tie.
func FindNewest(chains []*pb.Chain) (newest *pb.Chain) {
	for _, chain := range chains {
		order := cmp.Or(
			len(chain.GetStages())-len(newest.GetStages()),
			len(chain.GetStreams())-len(newest.GetStreams()),
			len(chain.GetAddedCells())-len(newest.GetAddedCells()),
			chain.CountActiveAddedCells()-newest.CountActiveAddedCells(),
			cmp.Compare(chain.GetVersion(), newest.GetVersion()))
		if chain != nil && order >= 0 {
			newest = chain
		}
	}
	return newest
}
