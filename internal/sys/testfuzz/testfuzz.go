// Package testfuzz gives a fuzz test a short, repeatable run under plain `go test`, which only runs the corpus.
package testfuzz

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const mutationCount = 1000

// AddMutations adds input to the corpus of f, with the same mutations of it in every run. arguments follow each one.
func AddMutations(f *testing.F, input []byte, arguments ...any) {
	f.Add(append([]any{input}, arguments...)...)
	random := rand.New(rand.NewPCG(1, uint64(len(input))))
	for range mutationCount {
		mutated := slices.Clone(input)
		for range 1 + random.IntN(3) {
			mutated = mutateBytes(random, mutated)
		}
		f.Add(append([]any{mutated}, arguments...)...)
	}
}

// mutateBytes mostly keeps the length, so that nested messages remain decodable.
func mutateBytes(random *rand.Rand, data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	index := random.IntN(len(data))
	switch random.IntN(8) {
	case 0:
		return data[:index]
	case 1:
		return slices.Delete(data, index, index+1)
	case 2: // the largest varint
		return slices.Insert(data, index, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01)
	case 3, 4:
		data[index] = byte(random.IntN(8))
	default:
		data[index] ^= 1 << random.IntN(8)
	}
	return data
}
