package hashindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type testValue struct {
	key   int
	entry Entry[int, testValue]
}

func TestIndexMatchesAMap(t *testing.T) {
	const keyCount, phaseLength = 2000, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	var index Index[int, testValue]
	expected := map[int]*testValue{}
	for _, insertionShare := range []float64{0.9, 0.01, 0.5, 0} {
		for range phaseLength {
			key := random.IntN(keyCount)
			hash := uint64(key / 3 * 16) // keys share hashes, and hashes share buckets
			value := index.Find(hash, key)
			require.Same(t, expected[key], value)
			if isInsertion := random.Float64() < insertionShare; isInsertion && value == nil {
				expected[key] = &testValue{key: key}
				index.Insert(hash, key, expected[key], &expected[key].entry)
			} else if !isInsertion && value != nil {
				delete(expected, key)
				index.Remove(&value.entry)
				index.Remove(&value.entry)
			}
		}
		var keys []int
		for value := range index.All() {
			keys = append(keys, value.key)
		}
		slices.Sort(keys)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
		require.Len(t, expected, index.Len())
		require.GreaterOrEqual(t, len(index.buckets), minBucketsPerEntry*index.Len())
		require.LessOrEqual(t, len(index.buckets), max(maxBucketsPerEntry*index.Len(), minBucketCount))
	}
}
