package dispatch

import (
	"cmp"
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

// placements holds the newest known placement of each stage. Neither the slice nor its
// elements are ever modified, so messages share them.
type placements []*wire.Placement

func (p placements) findIndex(stage uint32) int {
	return slices.IndexFunc(p, func(placement *wire.Placement) bool { return placement.Stage == stage })
}

// find returns nil if stage has no placement.
func (p placements) find(stage uint32) *wire.Placement {
	if index := p.findIndex(stage); index >= 0 {
		return p[index]
	}
	return nil
}

// selectStage returns the placement of stage as a list, which is empty if there is none.
func (p placements) selectStage(stage uint32) placements {
	if index := p.findIndex(stage); index >= 0 {
		return p[index : index+1]
	}
	return nil
}

// merge keeps the higher version of each stage. Every node breaks a tie between two
// coordinators in the same way.
func (p *placements) merge(received []*wire.Placement) (hasChanged bool) {
	for _, placement := range received {
		index := p.findIndex(placement.Stage)
		if index >= 0 && comparePlacements(placement, (*p)[index]) <= 0 {
			continue
		}
		if *p, hasChanged = slices.Clone(*p), true; index >= 0 {
			(*p)[index] = placement
		} else {
			*p = append(*p, placement)
		}
	}
	return hasChanged
}

func comparePlacements(a, b *wire.Placement) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Epoch, b.Epoch),
		cmp.Compare(a.Address, b.Address), cmp.Compare(a.StandbyAddress, b.StandbyAddress))
}

func (p placements) countStages(address string) (count int) {
	for _, placement := range p {
		if placement.Address == address {
			count++
		}
	}
	return count
}

// listAddresses returns the dispatcher's address, and then the standby's if there is one.
func listAddresses(placement *wire.Placement) []string {
	if placement.StandbyAddress == "" {
		return []string{placement.Address}
	}
	return []string{placement.Address, placement.StandbyAddress}
}
