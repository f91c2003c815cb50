package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// fakeCluster finishes a request when it accepts it, unless its key is in unfinished.
type fakeCluster struct {
	mutex sync.Mutex
	// payloads has the keys that are stored.
	payloads  map[string]string
	runCounts map[string]int
	// runs has "KEY=PAYLOAD" for each accept. A request's sequence is its index there.
	runs      []string
	sequences map[string]uint64
	// The channel of a key in unfinished is closed when its request finishes.
	unfinished    map[string]chan struct{}
	cancelledKeys []string
	isLate        bool
	// expiredAt is the last call of expireKeys. A resend from before it only looks its key up.
	expiredAt time.Time
	// intercept, if set, runs under mutex around each submission.
	intercept func(request client.Request, submit func() client.Answer) client.Answer
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{payloads: map[string]string{}, runCounts: map[string]int{}, sequences: map[string]uint64{}, unfinished: map[string]chan struct{}{}}
}

func newErrorAnswer(status client.Status, code string) client.Answer {
	return client.Answer{Status: status, Error: &client.Error{Code: code, Message: code}}
}

func (c *fakeCluster) expireKeys() { c.payloads, c.expiredAt = map[string]string{}, time.Now() }

func (c *fakeCluster) Submit(_ context.Context, request client.Request) (client.Answer, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	submit := func() client.Answer {
		var err error
		if request.PayloadReader != nil {
			request.Payload, err = io.ReadAll(request.PayloadReader)
		}
		switch payload, isStored := c.payloads[request.Key]; {
		case err != nil:
			return client.Answer{Status: client.StatusError, Error: &client.Error{Code: pb.CodeInvalidRequest, Message: err.Error()}}
		case isStored && payload != string(request.Payload):
			return newErrorAnswer(client.StatusError, pb.CodeConflict)
		case !isStored && request.Resend && (request.StartedAt.IsZero() || request.StartedAt.Before(c.expiredAt)):
			return newErrorAnswer(client.StatusUnknown, pb.CodeResendExpired)
		case !isStored:
			c.payloads[request.Key] = string(request.Payload)
			c.runCounts[request.Key]++
			c.sequences[request.Key] = uint64(len(c.runs))
			c.runs = append(c.runs, request.Key+"="+string(request.Payload))
		}
		return client.Answer{Status: client.StatusAccepted, RequestID: &pb.RequestID{Term: 1, Sequence: c.sequences[request.Key]}}
	}
	if c.intercept != nil {
		return c.intercept(request, submit), nil
	}
	return submit(), nil
}

func (c *fakeCluster) Get(ctx context.Context, request client.Request) (client.Answer, error) {
	c.mutex.Lock()
	_, isStored := c.payloads[request.Key]
	id, finished := &pb.RequestID{Term: 1, Sequence: c.sequences[request.Key]}, c.unfinished[request.Key]
	c.mutex.Unlock()
	if !isStored || request.RequestID != nil && !request.RequestID.IsSame(id) {
		return newErrorAnswer(client.StatusError, pb.CodeNotFound), nil
	}
	if finished != nil && !request.NoWait {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	select {
	case <-finished:
	default:
		if finished != nil {
			return client.Answer{Status: client.StatusAccepted, RequestID: id}, nil
		}
	}
	return client.Answer{Status: client.StatusSucceeded, RequestID: id, CompletedLate: c.isLate}, nil
}

func (c *fakeCluster) Cancel(ctx context.Context, request client.Request) (client.Answer, error) {
	request.NoWait = true
	if answer, _ := c.Get(ctx, request); answer.Status != client.StatusAccepted {
		return answer, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelledKeys = append(c.cancelledKeys, request.Key)
	return newErrorAnswer(client.StatusFailed, pb.CodeCancelled), nil
}

// runImport updates the store unless documents is nil.
func runImport(t *testing.T, directory Directory, cluster Cluster, base string, documents []Document) Counts {
	store, err := directory.Open()
	require.NoError(t, err)
	defer store.Close()
	if documents != nil {
		require.NoError(t, store.Update(Settings{Stream: "import", BaseDirectory: base}, documents))
	}
	require.NoError(t, (&Runner{Store: store, Cluster: cluster, Report: func(Progress) {}}).Run(t.Context(), true))
	return store.GetCounts()
}

func listPayloads(count int) (documents []Document) {
	for index := range count {
		documents = append(documents, Document{Key: fmt.Sprint("k", index), Payload: "x"})
	}
	return documents
}

// The state is copied at an instant of the run, as a crash would leave it, together with what the cluster has accepted by then.
func TestNoDocumentRunsTwiceOrIsLostAfterACrash(t *testing.T) {
	const documentCount = 2 * maxOpenCalls
	for _, haveKeysExpired := range []bool{false, true} {
		original, crashed := Directory(t.TempDir()), Directory(t.TempDir())
		cluster, survivor, random := newFakeCluster(), newFakeCluster(), rand.New(rand.NewPCG(1, 2))
		var copyError error
		cluster.intercept = func(request client.Request, submit func() client.Answer) client.Answer {
			if random.IntN(10) == 0 && !request.Resend {
				return newErrorAnswer(client.StatusRefused, pb.CodeOverloaded)
			}
			answer := submit()
			if len(cluster.payloads) == documentCount/3 && len(survivor.payloads) == 0 {
				for key, payload := range cluster.payloads {
					survivor.payloads[key], survivor.runCounts[key], survivor.sequences[key] = payload, 1, cluster.sequences[key]
				}
				for _, name := range []string{settingsFileName, documentsFileName, recordsFileName} {
					content, err := os.ReadFile(original.getPath(name))
					copyError = cmp.Or(copyError, err, os.WriteFile(crashed.getPath(name), content, 0o600))
				}
			}
			if random.IntN(10) == 0 {
				return newErrorAnswer(client.StatusUnknown, pb.CodeUnavailable)
			}
			return answer
		}
		require.Equal(t, Counts{StateSucceeded: documentCount}, runImport(t, original, cluster, "", listPayloads(documentCount)))
		require.NoError(t, copyError)
		if haveKeysExpired {
			survivor.expireKeys()
		}
		counts := runImport(t, crashed, survivor, "", listPayloads(documentCount))
		require.Equal(t, documentCount, counts[StateSucceeded]+counts[StateUnknown]+counts[StateExpired])
		require.Equal(t, haveKeysExpired, counts[StateUnknown] > 0)
		require.GreaterOrEqual(t, len(survivor.runCounts), documentCount-counts[StateUnknown], "a document that has not run is reported")
		for key, runCount := range survivor.runCounts {
			require.Equal(t, 1, runCount, key)
		}
	}
}

func TestRepeatedImportAddsOnlyNewDocumentsAfterTheKeysHaveExpired(t *testing.T) {
	directory, cluster := Directory(t.TempDir()), newFakeCluster()
	documents := []Document{{Key: "a", Payload: "x"}, {Key: "misspelt", Path: "absent"}, {Key: "withdrawn", Path: "absent"}}
	require.Equal(t, Counts{StateSucceeded: 1, StateRejected: 2}, runImport(t, directory, cluster, t.TempDir(), documents))
	cluster.expireKeys()
	documents = []Document{{Key: "new", Payload: "x"}, {Key: "misspelt", Payload: "x"}, {Key: "a", Payload: "x"}}
	require.Equal(t, Counts{StateSucceeded: 3, StateRemoved: 1}, runImport(t, directory, cluster, "", documents))
	require.Equal(t, map[string]int{"a": 1, "misspelt": 1, "new": 1}, cluster.runCounts)

	require.NoError(t, os.Truncate(directory.getPath(recordsFileName), recordBytes))
	_, err := directory.Open()
	require.ErrorContains(t, err, "is damaged")
}

func TestEachEntryOfADirectoryIsSubmittedOrReported(t *testing.T) {
	source, directory, cluster := t.TempDir(), Directory(t.TempDir()), newFakeCluster()
	getPath := func(name string) string { return filepath.Join(source, name) }
	require.NoError(t, os.Mkdir(getPath("sub"), 0o700))
	for name, sizeBytes := range map[string]int{"sub/a\n.pdf": 1, "empty": 0, ".hidden": 1, "used": 1, "large": 1 << 20, "growing": 1 << 20} {
		require.NoError(t, errors.Join(os.WriteFile(getPath(name), make([]byte, sizeBytes), 0o600), os.Chtimes(getPath(name), time.Time{}, time.Unix(1, 0))))
	}
	require.NoError(t, errors.Join(os.Symlink("empty", getPath("link")), os.Symlink(".", getPath("loop")), os.Symlink("absent", getPath("dangling")), syscall.Mkfifo(getPath("pipe"), 0o600)))
	cluster.payloads["used"] = "other"
	cluster.intercept = func(request client.Request, submit func() client.Answer) client.Answer {
		if request.Key == "growing" {
			_ = os.Truncate(getPath("growing"), 2<<20) // the assertion on its failure covers an error
		}
		return submit()
	}
	listing, err := ListDirectory(source, "", false)
	require.NoError(t, err)
	require.Regexp(t, "1 hidden.*1 links to directories", strings.Join(listing.Notes, " "))
	require.Equal(t, Counts{StateSucceeded: 4, StateRejected: 3, StateConflict: 1}, runImport(t, directory, cluster, source, listing.Documents))
	failures, err := directory.ListFailures()
	require.NoError(t, err)
	for index, expected := range []string{"target does not exist", "being modified", "not a regular file", "other content"} {
		require.Contains(t, failures[index].Message, expected)
	}
	cluster.intercept = nil
	require.Equal(t, 5, runImport(t, directory, cluster, source, nil)[StateSucceeded])
	require.Len(t, cluster.payloads["growing"], 2<<20)
}

func TestEstimateFollowsTheRateOfTheLastMinute(t *testing.T) {
	var rates estimator
	var progress Progress
	for second, finishedCount := 0, 0; second <= 120; second++ {
		progress = rates.observe(time.Unix(int64(second), 0), Counts{StateSucceeded: finishedCount, StateAccepted: 500, StatePending: 500})
		require.Equal(t, second > 0, progress.Remaining > 0)
		if finishedCount += 10; second < 60 {
			finishedCount += 90
		}
	}
	require.Equal(t, 100*time.Second, progress.Remaining)
}

// A backlog runs by due time. With equal ones, the delays of the submissions would order it, and the reads would wait at its end.
func TestDocumentsWithAFinishTimeAreDueInTheirOrder(t *testing.T) {
	documents, cluster, finishBy := listPayloads(100), newFakeCluster(), time.Now().Add(10*time.Hour)
	dueTimes := map[string]time.Time{}
	cluster.intercept = func(request client.Request, submit func() client.Answer) client.Answer {
		dueTimes[request.Key] = request.StartedAt.Add(request.Deadline)
		return submit()
	}
	store, err := Directory(t.TempDir()).Open()
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Update(Settings{Stream: "import", FinishBy: finishBy}, documents))
	require.NoError(t, (&Runner{Store: store, Cluster: cluster, Report: func(Progress) {}}).Run(t.Context(), false))
	for index, document := range documents[1:] {
		require.Greater(t, dueTimes[document.Key].Sub(dueTimes[documents[index].Key]), time.Second)
	}
	require.WithinRange(t, dueTimes["k0"], finishBy.Add(-6*time.Minute), finishBy)
	require.True(t, dueTimes["k99"].Equal(finishBy))
}
