package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// testHost does what the command does, with one state directory.
type testHost struct {
	t               *testing.T
	root, stateRoot string
	cluster         *fakeCluster
	clusterID       string
	writeCount      int64
}

func runOnHost(t *testing.T, test func(t *testing.T, h *testHost)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &testHost{t: t, root: t.TempDir(), stateRoot: t.TempDir(), cluster: newFakeCluster(), clusterID: "first"})
	})
}

func (h *testHost) getPath(name string) string { return h.root + "/" + name }

// writeFile gives each write its own modification time, since the bubble's clock does not move the kernel's.
func (h *testHost) writeFile(name, content string) {
	path := h.getPath(name)
	h.writeCount++
	require.NoError(h.t, errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, time.Time{}, time.Unix(h.writeCount, 0))))
}

func (h *testHost) listSource(name string) (Settings, []Document) {
	settings := Settings{Stream: "import", KeyPrefix: new(""), ClusterID: h.clusterID}
	require.NoError(h.t, settings.SetSource(h.getPath(name), isDirectory(h.getPath(name))))
	listing, err := ListDirectory(settings.BaseDirectory, "", false)
	if !settings.IsDirectory {
		content, _ := os.ReadFile(settings.Source)
		listing, err = ParseManifest(name, content, "", settings.HasFile)
	}
	require.NoError(h.t, err)
	return settings, listing.Documents
}

// open returns the updated import of the directory or manifest called name. The caller closes its Store.
func (h *testHost) open(name string) *Runner {
	settings, documents := h.listSource(name)
	id, err := SelectID(h.stateRoot, settings, documents)
	require.NoError(h.t, err)
	store, err := Directory(filepath.Join(h.stateRoot, id)).Open()
	require.NoError(h.t, err)
	require.NoError(h.t, store.Update(settings, documents))
	return &Runner{Store: store, Cluster: h.cluster, Report: func(Progress) {}}
}

func (h *testHost) runImport(name string, resubmittedStates ...State) Counts {
	runner := h.open(name)
	defer runner.Store.Close()
	runner.ResubmittedStates = resubmittedStates
	require.NoError(h.t, runner.Run(h.t.Context(), true))
	return runner.Store.GetCounts()
}

// The source, its location, the cluster and its keys change between the runs. No content is written twice under one key.
func TestImportReportsSuccessOnlyForContentThatHasRunOnce(t *testing.T) {
	for seed := range uint64(12) {
		runOnHost(t, func(t *testing.T, h *testHost) {
			random, usesManifest, directory := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, "mount0"
			pathsByKey, contentByKey, reportedCount := map[string]string{}, map[string]string{}, 0
			for step := range 25 {
				key, resubmittedStates := fmt.Sprint("k", random.IntN(6)), []State(nil)
				switch action := random.IntN(10); {
				case action < 4 || step == 0:
					pathsByKey[key], contentByKey[key] = key, fmt.Sprintf("content %02d", step)
					if usesManifest && random.IntN(2) == 0 {
						pathsByKey[key] = fmt.Sprint("file", step)
					}
					h.writeFile(directory+"/"+pathsByKey[key], contentByKey[key])
				case action == 4 && pathsByKey[key] != "":
					if usesManifest {
						pathsByKey[key], resubmittedStates = fmt.Sprint("copy", step), []State{StateChanged}
					}
					h.writeFile(directory+"/"+pathsByKey[key], contentByKey[key])
				case action == 5 && reportedCount == 0:
					next := fmt.Sprint("mount", step)
					require.NoError(t, os.Rename(h.getPath(directory), h.getPath(next)))
					directory = next
				case action == 6:
					h.cluster, h.clusterID = newFakeCluster(), fmt.Sprint("cluster", step)
				case action == 7:
					resubmittedStates = []State{StateChanged}
				default:
					h.cluster.expireKeys()
				}
				source := directory
				if usesManifest {
					source += "/files.csv"
					manifest := "key,path\n"
					for _, key := range slices.Sorted(maps.Keys(pathsByKey)) {
						manifest += key + "," + pathsByKey[key] + "\n"
					}
					h.writeFile(source, manifest)
				}
				counts, runCount := h.runImport(source, resubmittedStates...), 0
				for key, content := range contentByKey {
					if slices.Contains(h.cluster.runs, key+"="+content) {
						runCount++
					}
				}
				reportedCount = counts.CountFailures()
				require.Equal(t, runCount, counts[StateSucceeded], "seed %d, step %d", seed, step)
				require.Equal(t, len(contentByKey)-runCount, reportedCount, "seed %d, step %d", seed, step)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(h.cluster.runs))), len(h.cluster.runs), "seed %d, step %d", seed, step)
			}
		})
	}
}

func TestLaterRequestUnderAKeyIsNeitherCancelledNorReported(t *testing.T) {
	for _, losesAnswer := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			for _, name := range []string{"monday/a", "monday/b", "tuesday/a"} {
				h.writeFile(name, name)
			}
			h.cluster.unfinished["a"], h.cluster.unfinished["b"] = make(chan struct{}), make(chan struct{})
			monday, tuesday := h.open("monday"), h.open("tuesday")
			defer monday.Store.Close()
			defer tuesday.Store.Close()
			require.NoError(t, monday.Run(t.Context(), false))
			expected := Counts{StateExpired: 1, StateCancelled: 1}
			if losesAnswer {
				expected = Counts{StateUnknown: 1, StateCancelled: 1}
				for index := range 2 {
					monday.Store.editRecord(index, func(stored *record) { stored.State, stored.Term = StateSent, 0 })
				}
			}
			delete(h.cluster.payloads, "a")
			require.NoError(t, tuesday.Run(t.Context(), false))
			require.NoError(t, monday.Cancel(t.Context()))
			require.Equal(t, []string{"b"}, h.cluster.cancelledKeys)
			require.Equal(t, expected, monday.Store.GetCounts())
			failures, err := monday.Store.ListFailures()
			require.NoError(t, err)
			require.Len(t, failures, 2)
		})
	}
}

func TestConflictIsTriedAgainAlone(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("scans/a", "a")
		h.writeFile("scans/b", "b")
		h.cluster.payloads["a"] = "other"
		require.Equal(t, Counts{StateSucceeded: 1, StateConflict: 1}, h.runImport("scans"))
		h.cluster.expireKeys()
		resumed, err := filepath.Glob(h.stateRoot + "/*")
		require.NoError(t, err)
		require.Equal(t, Counts{StateSucceeded: 2}, runImport(t, Directory(resumed[0]), h.cluster, "", nil))
		require.Equal(t, []string{"b=b", "a=a"}, h.cluster.runs)
	})
}

func TestParentOfALinkIsThatOfItsTarget(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, name := range []string{"2027/scans/a", "2027/scans/b", "scans/a", "scans/b"} {
			h.writeFile(name, name)
		}
		h.writeFile("2027/manifests/files.csv", "key,path\n1,../scans/a\n")
		h.writeFile("files.csv", "key,path\n2,current/../scans/b\n")
		require.NoError(t, os.Symlink("2027/manifests", h.getPath("current")))
		for _, source := range []string{"current/files.csv", "files.csv", "current/../scans"} {
			h.runImport(source)
		}
		require.ElementsMatch(t, []string{"1=2027/scans/a", "2=2027/scans/b", "a=2027/scans/a", "b=2027/scans/b"}, h.cluster.runs)
	})
}

func TestPendingFilesOfAnEmptyMountPointFailEveryRun(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, name := range []string{"scans/a", "scans/deleted", "scans/archive/2026/b"} {
			h.writeFile(name, name)
		}
		h.open("scans").Store.Close()
		require.NoError(t, errors.Join(os.Remove(h.getPath("scans/deleted")), os.Rename(h.getPath("scans/archive/2026"), h.getPath("volume"))))
		for range 2 {
			require.Equal(t, Counts{StateSucceeded: 1, StateRejected: 1, StateRemoved: 1}, h.runImport("scans"))
		}
		require.NoError(t, os.Rename(h.getPath("volume"), h.getPath("scans/archive/2026")))
		require.Equal(t, Counts{StateSucceeded: 2, StateRemoved: 1}, h.runImport("scans"))
	})
}

func TestFileIsRejectedWhileItIsWritten(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("scans/open", "page")
		writer, err := os.OpenFile(h.getPath("scans/open"), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		h.writeFile("scans/remote", "") // its modification times are decades behind
		done := make(chan struct{})
		go func() {
			defer close(done)
			for count := range 20 {
				time.Sleep(310 * time.Millisecond)
				h.writeFile("scans/remote", strings.Repeat("x", count+1))
			}
		}()
		require.Equal(t, Counts{StateRejected: 2}, h.runImport("scans"))
		<-done
		require.NoError(t, writer.Close())
		require.Equal(t, Counts{StateSucceeded: 2}, h.runImport("scans"))
		require.ElementsMatch(t, []string{"open=page", "remote=" + strings.Repeat("x", 20)}, h.cluster.runs)
	})
}

func TestAnotherUnicodeFormOfAPathIsTheSameDocument(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		names := []string{"März.pdf", strings.Repeat("ä", 70) + "/" + strings.Repeat("ä", 70)}
		for _, form := range []norm.Form{norm.NFD, norm.NFC, norm.NFC, norm.NFD} {
			for _, name := range names {
				h.writeFile(name, name)
			}
			h.writeFile("files.txt", form.String(strings.Join(names, "\n")))
			require.Equal(t, Counts{StateSucceeded: 2}, h.runImport("files.txt"))
			h.cluster.expireKeys()
		}
		require.Len(t, h.cluster.runs, 2)
	})
}

func TestOutcomesBehindTheAwaitedDocumentsAreReadBeforeTheyExpire(t *testing.T) {
	const slowCount, fastCount, retention = 3 * maxOpenCalls, 200, 5 * time.Second
	runOnHost(t, func(t *testing.T, h *testHost) {
		manifest, slow, fast := []byte("payload\n"), make(chan struct{}), make(chan struct{})
		for index := range slowCount + fastCount {
			manifest = fmt.Appendln(manifest, index)
			if h.cluster.unfinished[fmt.Sprint(index)] = slow; index >= slowCount {
				h.cluster.unfinished[fmt.Sprint(index)] = fast
			}
		}
		h.writeFile("files.csv", string(manifest))
		h.cluster.isLate = true
		go func() {
			time.Sleep(2 * time.Second)
			close(fast)
			time.Sleep(retention)
			h.cluster.mutex.Lock()
			maps.DeleteFunc(h.cluster.payloads, func(key, _ string) bool { return h.cluster.unfinished[key] == fast })
			h.cluster.mutex.Unlock()
			close(slow)
		}()
		runner := h.open("files.csv")
		defer runner.Store.Close()
		require.NoError(t, runner.Run(t.Context(), true))
		require.Equal(t, Progress{Counts: Counts{StateSucceeded: slowCount + fastCount}, LateCount: slowCount + fastCount}, runner.Store.GetProgress())
	})
}

func TestStatusOmitsEarlierOutcomesFromTheRate(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("files.csv", "payload\na\nb\n")
		h.cluster.unfinished["b"] = make(chan struct{})
		runner := h.open("files.csv")
		defer runner.Store.Close()
		require.NoError(t, errors.Join(runner.Run(t.Context(), false), runner.Refresh(t.Context(), 2*time.Second)))
		progress, err := runner.Store.ReadProgress()
		require.NoError(t, err)
		require.Equal(t, Progress{Counts: Counts{StateSucceeded: 1, StateAccepted: 1}}, progress)
	})
}

func TestStateOfRelease2752578eContinues(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("files.csv", "payload\nfinished\naccepted\nsent\npending\n\" trimmed\"\n")
		settings, documents := h.listSource("files.csv")
		documents[4] = Document{Key: "trimmed", Payload: "trimmed"}
		directory, sentAt := Directory(filepath.Join(h.stateRoot, settings.formatLocationID())), time.Now()
		store := &Store{Directory: directory, Settings: Settings{Stream: "import", Source: settings.Source}, documents: documents}
		var states []byte
		for _, state := range []State{StateSucceeded, StateAccepted, StateSent, StatePending, StateSucceeded} {
			states = binary.LittleEndian.AppendUint64(states, uint64(sentAt.UnixMicro())<<8|uint64(state))
		}
		require.NoError(t, errors.Join(os.Mkdir(string(directory), 0o700), store.writeDocuments(), store.SaveSettings(), directory.writeFile(statesFileName, states)))
		h.cluster.payloads["accepted"] = "accepted"
		h.cluster.intercept = func(request client.Request, submit func() client.Answer) client.Answer {
			if request.Key == "sent" && (!request.Resend || !request.StartedAt.Equal(sentAt)) {
				return newErrorAnswer(client.StatusError, pb.CodeInvalidRequest)
			}
			return submit()
		}
		for range 2 {
			require.Equal(t, Counts{StateSucceeded: 4, StateChanged: 1}, h.runImport("files.csv"))
		}
		require.ElementsMatch(t, []string{"sent=sent", "pending=pending"}, h.cluster.runs)
		require.NoFileExists(t, directory.getPath(statesFileName))
	})
}

func TestImportBelongsToOneCopyOfACluster(t *testing.T) {
	original := Settings{ClusterID: "a", URLs: "http://x,http://y"}
	for name, test := range map[string]struct {
		other  Settings
		isSame bool
	}{
		"another address":     {Settings{ClusterID: "a", URLs: "http://z"}, true},
		"restored in place":   {Settings{ClusterID: "a", RestoreID: 1, URLs: "http://y,http://x"}, true},
		"restored elsewhere":  {Settings{ClusterID: "a", RestoreID: 1, URLs: "http://z"}, false},
		"replaced":            {Settings{ClusterID: "b", URLs: original.URLs}, false},
		"before its upgrade":  {Settings{URLs: original.URLs}, true},
		"older and elsewhere": {Settings{URLs: "http://z"}, false},
	} {
		require.Equal(t, test.isSame, test.other.hasSameCluster(original), name)
	}
}

func TestSourceHasMovedOnlyIfMostOfItsKeysAreShared(t *testing.T) {
	const count = 2 * documentsPerMessage
	for name, test := range map[string]struct {
		first, end int
		isMoved    bool
	}{
		"first documents deleted": {count - 100, count, true}, "grown": {0, 3 * count, true}, "one shared row": {count - 1, count + 50, false},
	} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			writeManifest := func(name string, first, end int) {
				manifest := []byte("payload\n")
				for index := first; index < end; index++ {
					manifest = fmt.Appendln(manifest, index)
				}
				h.writeFile(name, string(manifest))
			}
			writeManifest("old.csv", 0, count)
			h.runImport("old.csv")
			require.NoError(t, os.Remove(h.getPath("old.csv")))
			writeManifest("new.csv", test.first, test.end)
			h.cluster.expireKeys()
			require.Equal(t, Counts{StateSucceeded: test.end - test.first}, h.runImport("new.csv"), name)
			require.Equal(t, test.isMoved, len(h.cluster.runs) == test.end, name)
		})
	}
}

func TestCancelReachesOrReportsEveryUnfinishedRequest(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, key := range []string{"changed", "deleted"} {
			h.writeFile("scans/"+key, key)
			h.cluster.unfinished[key] = make(chan struct{})
		}
		runner := h.open("scans")
		defer runner.Store.Close()
		require.NoError(t, runner.Run(t.Context(), false))
		h.writeFile("scans/changed", "corrected")
		runner.ResubmittedStates = []State{StateChanged}
		require.NoError(t, runner.Run(t.Context(), false))
		runner.Store.editRecord(1, func(stored *record) { stored.State, stored.Term = StateSent, 0 })
		require.NoError(t, os.Remove(h.getPath("scans/deleted")))
		require.ErrorContains(t, runner.Cancel(t.Context()), "1 unfinished requests")
		require.Equal(t, []string{"changed"}, h.cluster.cancelledKeys)
	})
}

func TestFilesWhoseMetadataChangesSettleTogether(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		const count = 10 * maxOpenFiles
		writeFiles := func() {
			for index := range count {
				h.writeFile(fmt.Sprint("scans/", index), "x")
			}
		}
		writeFiles()
		time.AfterFunc(settleTime/2, writeFiles)
		startedAt := time.Now()
		require.Equal(t, Counts{StateSucceeded: count}, h.runImport("scans"))
		require.Less(t, time.Since(startedAt), 3*settleTime)
	})
}
