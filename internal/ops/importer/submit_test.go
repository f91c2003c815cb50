package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestRefusedUploadsAreRepeatedOneAtATime(t *testing.T) {
	const fileCount, refusalTime = 3 * uploadSlotCount, time.Minute
	runOnHost(t, func(t *testing.T, h *testHost) {
		for index := range fileCount {
			h.writeFile(fmt.Sprint("scans/", index), strings.Repeat("x", pb.MaxPayloadBytes+1))
		}
		refusedCount, startTime := 0, time.Now()
		h.cluster.intercept = func(_ client.Request, submit func() client.Answer) client.Answer {
			if time.Since(startTime) >= refusalTime {
				return submit()
			}
			refusedCount++
			return newErrorAnswer(client.StatusRefused, pb.CodeOverloaded)
		}
		require.Equal(t, Counts{StateSucceeded: fileCount}, h.runImport("scans"))
		require.LessOrEqual(t, refusedCount, uploadSlotCount+int(refusalTime/(maxBackoff/2)))
		require.Less(t, time.Since(startTime), refusalTime+2*maxBackoff)
	})
}
