package cell_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
)

func TestRequestIDsDoNotRecurAfterARestoreFromACopy(t *testing.T) {
	for name, isForced := range map[string]bool{"plain copy": false, "forced recovery": true} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, "none")
			c.stop()
			dataDirectory, copyDirectory := c.layout.GetDataDirectory(c.name), t.TempDir()
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
			var ids []string
			for _, key := range []string{"first", "second"} {
				require.NoError(t, os.RemoveAll(dataDirectory))
				require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
				if isForced {
					require.NoError(t, raftlog.ForceRecovery(datadir.GetLogDirectory(dataDirectory), nil))
				}
				c.start()
				gateway := c.connectGateway()
				submission := gateway.newSubmission(modeAccept, key, "payload")
				gateway.send(submission)
				ids = append(ids, gateway.receiveReply(submission).RequestId.Format())
				c.stop()
			}
			require.NotEqual(t, ids[0], ids[1])
		})
	}
}
