package slot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listOwners returns the owner of each slot once every cell has logged cellCount.
func listOwners(originalCellCount, cellCount int) (owners []int) {
	ownership := NewOwnership(originalCellCount)
	for cell := range cellCount {
		ownership, _ = ownership.MergeState(cell, CellState{CellCount: cellCount})
	}
	for slot := range Count {
		owners = append(owners, ownership.FindPath(Digest{byte(slot >> 8), byte(slot)}).Owner)
	}
	return owners
}

func TestAddedCellTakesAnEqualShareAndNoOtherSlotMoves(t *testing.T) {
	for _, originalCellCount := range []int{1, 3} {
		previous := listOwners(originalCellCount, originalCellCount)
		for cellCount := originalCellCount + 1; cellCount <= 12; cellCount++ {
			owners, slotCounts := listOwners(originalCellCount, cellCount), make([]int, cellCount)
			for slot, owner := range owners {
				slotCounts[owner]++
				if owner != previous[slot] && owner != cellCount-1 {
					t.Fatalf("slot %d moved from cell %d to %d of %d", slot, previous[slot], owner, cellCount)
				}
			}
			for _, slotCount := range slotCounts {
				require.InEpsilon(t, Count/cellCount, slotCount, 0.05)
			}
			previous = owners
		}
	}
}

// Stored keys depend on this assignment.
func TestOwnersOfAddedCellsNeverChange(t *testing.T) {
	require.Equal(t, []int{4, 3, 1, 0, 6, 7, 1, 4, 2, 2, 5, 5, 2, 7, 4, 7}, listOwners(1, 8)[:16])
}

func TestOutdatedAnnouncementChangesNothing(t *testing.T) {
	ownership, _ := NewOwnership(1).MergeState(0, CellState{CellCount: 3, ExpiredCellCount: 2})
	merged, hasChanged := ownership.MergeState(0, CellState{CellCount: 2})
	require.False(t, hasChanged)
	require.Equal(t, ownership, merged)
}
