package slot

import (
	"encoding/hex"
	"strconv"
	"testing"
)

func TestHashIsStable(t *testing.T) {
	// printf '\x07team-02k1' | sha256sum
	const expected = "d916c8919004fb3d10fe643a91353e17"
	digest := Hash("team-02", "k1")
	if actual := hex.EncodeToString(digest[:]); actual != expected {
		t.Fatalf("Hash = %s, expected %s", actual, expected)
	}
}

func TestHashSeparatesStreamFromKey(t *testing.T) {
	if Hash("ab", "c") == Hash("a", "bc") {
		t.Fatal("two streams share a digest")
	}
}

func TestSequentialKeysSpreadEvenlyOverCells(t *testing.T) {
	const keyCount = 100_000
	for _, cellCount := range []int{1, 2, 3, 7} {
		keyCounts := make([]int, cellCount)
		for i := range keyCount {
			keyCounts[Hash("team", strconv.Itoa(i)).FindCell(cellCount)]++
		}
		for cell, count := range keyCounts {
			if share := float64(count*cellCount) / keyCount; share < 0.95 || share > 1.05 {
				t.Errorf("cell %d of %d has %.2f times the mean key count", cell, cellCount, share)
			}
		}
	}
}
