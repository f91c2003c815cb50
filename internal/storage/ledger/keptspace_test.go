package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeptFailuresHaveAShareOfTheSpareSpace(t *testing.T) {
	const reservedBytes = 800
	for name, test := range map[string]struct {
		streamBytes, totalBytes, spareBytes int64
		hasRoom                             bool
	}{
		"a stream at its limit":            {1000, 1000, 4000, true},
		"a stream above its limit":         {1001, 1001, 4000, false},
		"all streams above their limit":    {26, 2001, 4000, false},
		"only other streams have failures": {25, 2001, 4000, true},
		"other files have filled a disk":   {25, 25, -100, true},
		"above the limit of a full disk":   {26, 26, -100, false},
	} {
		space := &KeptSpace{totalBytes: test.totalBytes, reservedBytes: reservedBytes, streamBytes: map[string]int64{"mail": test.streamBytes}}
		require.Equal(t, test.hasRoom, space.HasRoom("mail", reservedBytes+test.spareBytes), name)
	}
}
