package stage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

func TestInvalidPartsFailTheirItem(t *testing.T) {
	e := &executor{objects: &worker.ObjectClient{}, values: make([]memberValues, 1)}
	for message, result := range map[string]Result{
		"cannot be final":           {Parts: []Part{{}}, Final: true},
		"or have skip_to":           {Parts: []Part{{}}, SkipTo: "index"},
		"has 2001 parts":            {Parts: make([]Part, 2001)},
		"name and type of part 1":   {Parts: []Part{{}, {Name: strings.Repeat("x", 257)}}},
		"part 0 must be UTF-8":      {Parts: []Part{{Type: "\xff"}}},
		"size_bytes of part 0 is -": {Parts: []Part{{SizeBytes: -1}}},
		"expected 0 to":             {Parts: []Part{{SizeBytes: 1 << 62}}},
	} {
		result.Effect = []byte("effect")
		encoded := wire.NewBatchResult(1)
		e.recordResult(encoded, 0, 0, &result)
		require.Equal(t, wire.ItemStatus_ITEM_STATUS_FAILED, encoded.Statuses[0], message)
		require.Contains(t, string(encoded.Outputs[0]), message)
		require.Empty(t, encoded.Effects[0], message)
	}
}
