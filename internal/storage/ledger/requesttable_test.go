package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "example.com/vireo/api/vireov1"
)

// The IDs collide in requestTable.recent, by their terms and by their sequence numbers.
func TestRequestTableMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, expected := requestTable{}, map[string]bool{}
		for range 200 {
			id := &pb.RequestID{
				Term:     rapid.Uint64Range(0, 1).Draw(t, "term"),
				Sequence: rapid.Uint64Range(0, 1).Draw(t, "round")*recentPageCount*requestsPerPage + rapid.Uint64Range(0, 3).Draw(t, "offset")*requestsPerPage/2,
			}
			name, ref := id.Format(), table.find(id)
			require.Equal(t, expected[name], ref.get() != nil, name)
			if expected[name] = !expected[name]; expected[name] {
				ref, _ = table.add(id)
				ref.page.requests[ref.index].accept = []byte(name)
			} else {
				require.Equal(t, name, string(ref.get().accept))
				table.remove(ref)
			}
		}
	})
}
