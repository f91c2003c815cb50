package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestRequestTableMatchesAMapWhenPagesCollide(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), newRequestTable()
	expected := map[[2]uint64]int64{}
	for step := range int64(10_000) {
		// Six pages of two requests share one element of recent.
		id := &pb.RequestID{Term: random.Uint64N(2), Sequence: random.Uint64N(3)*recentPageCount*requestsPerPage + random.Uint64N(2)}
		key, ref := [2]uint64{id.Term, id.Sequence}, table.find(id)
		if deadlineUS, isUnfinished := expected[key]; isUnfinished {
			require.Equal(t, deadlineUS, ref.get().deadlineUS)
			table.remove(ref)
			delete(expected, key)
		} else {
			require.Nil(t, ref.get())
			*table.add(id), expected[key] = request{accept: []byte{1}, deadlineUS: step}, step
		}
	}
	require.Len(t, table.listRequests(), len(expected))
}
