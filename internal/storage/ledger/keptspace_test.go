package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeptFailuresHaveAShareOfTheSpareSpace(t *testing.T) {
	const reservedBytes = 800
	for name, test := range map[string]struct {
		streamBytes, totalBytes, spareBytes int64
		isRetry, hasRoom                    bool
	}{
		"a stream at its limit":          {1000, 1000, 4000, false, true},
		"a stream above its limit":       {1001, 1001, 4000, false, false},
		"all streams above their limit":  {0, 2001, 4000, false, false},
		"a retry":                        {3000, 3000, 1000, true, true},
		"a retry above its limit":        {3001, 3001, 1000, true, false},
		"other files have filled a disk": {25, 25, -100, false, true},
		"above the limit of a full disk": {26, 26, -100, false, false},
	} {
		space := &KeptSpace{totalBytes: test.totalBytes, reservedBytes: reservedBytes, streamBytes: map[string]int64{"mail": test.streamBytes}}
		require.Equal(t, test.hasRoom, space.HasRoom("mail", reservedBytes+test.spareBytes, test.isRetry), name)
	}
}
