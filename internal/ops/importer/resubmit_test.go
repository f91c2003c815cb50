package importer

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestResubmissionKeepsADocumentInDoubtWhoseRequestIsUnfinished(t *testing.T) {
	for resubmitted, stored := range map[State]State{StateChanged: StateSent, StateUnknown: StateUnknown} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			h.writeFile("scans/a", "original")
			h.cluster.unfinished["a"] = make(chan struct{})
			runner := h.open("scans")
			defer runner.Store.Close()
			require.NoError(t, runner.Run(t.Context(), false))
			runner.Store.editRecord(0, func(sent *record) { sent.State, sent.Term = stored, 0 })
			h.writeFile("scans/a", "corrected")
			runner.ResubmittedStates = []State{resubmitted}
			require.NoError(t, runner.Run(t.Context(), false))
			require.ErrorIs(t, runner.Cancel(t.Context()), ErrUnidentifiedRequests)
		})
	}
}

func TestRecordWithoutFingerprintIsResubmittedOnlyIfItsContentDiffers(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, name := range []string{"copied", "corrected", "moved"} {
			h.writeFile("old/"+name, name)
		}
		h.writeFile("files.csv", "key,path\n1,old/copied\n2,old/corrected\n3,old/moved\n")
		runner := h.open("files.csv")
		for index := range 3 {
			runner.Store.setState(index, StateSucceeded)
		}
		require.NoError(t, runner.Store.Save())
		runner.Store.Close()
		h.writeFile("new/copied", "copied")
		h.writeFile("new/corrected", "other")
		require.NoError(t, os.Rename(h.getPath("old/moved"), h.getPath("new/moved")))
		h.writeFile("files.csv", "key,path\n1,new/copied\n2,new/corrected\n3,new/moved\n")
		require.Equal(t, Counts{StateSucceeded: 2, StateChanged: 1}, h.runImport("files.csv", StateChanged))
		require.Equal(t, []string{"2=other"}, h.cluster.runs)
	})
}

// unavailableCluster answers no read before endsAt.
type unavailableCluster struct {
	*fakeCluster
	endsAt time.Time
}

func (c unavailableCluster) Get(ctx context.Context, request client.Request) (client.Answer, error) {
	if time.Now().Before(c.endsAt) {
		return newErrorAnswer(client.StatusUnknown, pb.CodeUnavailable), nil
	}
	return c.fakeCluster.Get(ctx, request)
}

func TestResubmissionWaitsThroughAnOutage(t *testing.T) {
	for stored, resubmitted := range map[State]State{StateUnknown: StateUnknown, StateSent: StateChanged, StateAccepted: StateChanged} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			h.writeFile("scans/a", "original")
			runner := h.open("scans")
			defer runner.Store.Close()
			require.NoError(t, runner.Run(t.Context(), true))
			runner.Store.setState(0, stored)
			h.cluster.expireKeys()
			h.writeFile("scans/a", "corrected")
			runner.Cluster, runner.ResubmittedStates = unavailableCluster{h.cluster, time.Now().Add(time.Minute)}, []State{resubmitted}
			require.NoError(t, runner.Run(t.Context(), true))
			require.Equal(t, Counts{StateSucceeded: 1}, runner.Store.GetCounts(), stored)
		})
	}
}
