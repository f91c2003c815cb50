package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancelOfASmallManifestSparesTheImportThatHadItsRows(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
			h.cluster.unfinished[key] = make(chan struct{})
		}
		for _, rows := range []string{"a\nb\nc\nd\ne", "d\ne\nf"} {
			name := rows[:1] + ".csv"
			h.writeFile(name, "payload\n"+rows)
			runner := h.open(name)
			require.NoError(t, runner.Run(t.Context(), false))
			if name == "d.csv" {
				require.NoError(t, runner.Cancel(t.Context()))
			}
			runner.Store.Close()
			require.NoError(t, os.Remove(h.getPath(name)))
		}
		require.ElementsMatch(t, []string{"d", "e", "f"}, h.cluster.cancelledKeys)
	})
}

func TestMovedSourceIsRecognizedAfterItsFirstFilesHaveChanged(t *testing.T) {
	const count, changedCount = 6 * maxSampleCount, maxSampleCount
	runOnHost(t, func(t *testing.T, h *testHost) {
		for index := range count {
			h.writeFile(fmt.Sprintf("old/%04d", index), "original")
		}
		h.runImport("old")
		for index := range changedCount {
			h.writeFile(fmt.Sprintf("old/%04d", index), "corrected")
		}
		require.NoError(t, os.Rename(h.getPath("old"), h.getPath("new")))
		h.cluster.expireKeys()
		require.Equal(t, Counts{StateSucceeded: count - changedCount, StateChanged: changedCount}, h.runImport("new"))
	})
}

func TestImportOfOneRestoreIsRefusedInAnother(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeFile("old/a", "a")
		runner := h.open("old")
		defer runner.Store.Close()
		require.NoError(t, runner.Run(t.Context(), true))
		for _, name := range []string{"old", "new"} {
			if name == "new" {
				require.NoError(t, os.Rename(h.getPath("old"), h.getPath("new")))
			}
			settings, documents := h.listSource(name)
			settings.RestoreID = 2
			for restoreID := range uint64(3) {
				runner.Store.Settings.RestoreID = restoreID
				require.NoError(t, runner.Store.SaveSettings())
				id, err := SelectID(h.stateRoot, settings, documents)
				require.Equal(t, filepath.Base(string(runner.Store.Directory)), id)
				require.Equal(t, restoreID == 1, err != nil, "%s: %v", name, err)
			}
		}
	})
}

// writeNumberedFiles writes the files from first to before end into directory, and returns their manifest.
func (h *testHost) writeNumberedFiles(directory string, first, end int) string {
	manifest := "path\n"
	for index := first; index < end; index++ {
		h.writeFile(fmt.Sprint(directory, "/", index), fmt.Sprint("document ", index))
		manifest += fmt.Sprintln(index)
	}
	return manifest
}

func TestMovedSourceRunsOnceInAnyParts(t *testing.T) {
	const count = 40
	var smallParts [][2]int
	for first := 0; first < count; first += 2 {
		smallParts = append(smallParts, [2]int{first, first + 2})
	}
	for name, parts := range map[string][][2]int{
		"small part":                 {{0, 3}},
		"most, and then the rest":    {{0, 30}, {30, count}},
		"new documents":              {{count, count + 3}},
		"part with a new document":   {{count - 2, count + 1}},
		"few among new documents":    {{0, 3}, {count - 5, 2 * count}},
		"more parts than candidates": smallParts,
	} {
		for _, usesManifests := range []bool{false, true} {
			if usesManifests && name == "few among new documents" { // the second manifest is another import's, with few shared rows
				continue
			}
			t.Run(fmt.Sprint(name, "/", usesManifests), func(t *testing.T) {
				runOnHost(t, func(t *testing.T, h *testHost) {
					h.writeNumberedFiles("old", 0, count)
					h.runImport("old")
					require.NoError(t, os.RemoveAll(h.getPath("old")))
					totalCount := count
					for index, part := range parts {
						totalCount = max(totalCount, part[1])
						h.runPart(fmt.Sprint(index), part[0], part[1], usesManifests)
					}
					require.Equal(t, Counts{StateSucceeded: totalCount}, h.runPart("all", 0, totalCount, usesManifests))
					require.Len(t, h.cluster.runs, totalCount)
				})
			})
		}
	}
}

// runPart adds files to the directory "new". It imports all of that, or a manifest of the added files, which it deletes afterwards.
func (h *testHost) runPart(name string, first, end int, usesManifest bool) Counts {
	h.cluster.expireKeys()
	manifest, source := h.writeNumberedFiles("new", first, end), "new"
	if usesManifest {
		source = "new/" + name + ".csv"
		h.writeFile(source, manifest)
		defer os.Remove(h.getPath(source))
	}
	h.orderImportsByUse()
	return h.runImport(source)
}

// orderImportsByUse gives the imports that were used since the last call the bubble's time, which does not move the kernel's clock.
func (h *testHost) orderImportsByUse() {
	time.Sleep(time.Second)
	paths, _ := filepath.Glob(h.stateRoot + "/*/" + progressFileName)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.ModTime().After(time.Now()) {
			require.NoError(h.t, os.Chtimes(path, time.Time{}, time.Now()))
		}
	}
}

func TestWholeSourceContinuesItsImportWithWhatATrialHasRun(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeNumberedFiles("old", 0, 10)
		h.writeFile("old/1", "faulty")
		original := h.open("old")
		require.NoError(t, original.Run(t.Context(), true))
		original.Store.setState(0, StatePending)
		require.NoError(t, original.Store.Save())
		original.Store.Close()
		require.NoError(t, os.RemoveAll(h.getPath("old")))
		h.cluster.runs = nil
		require.Equal(t, Counts{StateSucceeded: 2}, h.runPart("trial", 0, 2, true))
		h.cluster.expireKeys()
		h.writeNumberedFiles("new", 0, 10)
		runner := h.open("new")
		defer runner.Store.Close()
		require.Equal(t, original.Store.Directory, runner.Store.Directory)
		require.NoError(t, runner.Run(t.Context(), true))
		require.Equal(t, Counts{StateSucceeded: 10}, runner.Store.GetCounts())
		require.ElementsMatch(t, []string{"0=document 0", "1=document 1"}, h.cluster.runs)
	})
}

func TestOneIdenticalFileDoesNotStandForOthers(t *testing.T) {
	const count = 10
	for _, hasFingerprints := range []bool{true, false} {
		for _, identicalCount := range []int{1, 2 * count} {
			for _, isAtOnce := range []bool{true, false} {
				if hasFingerprints && identicalCount > count { // that is a move, after which the others are reported as changed
					continue
				}
				t.Run(fmt.Sprint(hasFingerprints, identicalCount, isAtOnce), func(t *testing.T) {
					runOnHost(t, func(t *testing.T, h *testHost) {
						h.writeNumberedFiles("old", 0, count)
						runner := h.open("old")
						require.NoError(t, runner.Run(t.Context(), true))
						for index := 0; !hasFingerprints && index < count; index++ {
							runner.Store.editRecord(index, func(stored *record) { stored.Fingerprint = fingerprint{} })
						}
						require.NoError(t, runner.Store.Save())
						runner.Store.Close()
						h.writeNumberedFiles("old", count, count+identicalCount)
						h.runImport("old")
						require.NoError(t, os.RemoveAll(h.getPath("old")))
						h.cluster.expireKeys()
						h.cluster.runs = nil
						if h.writeNumberedFiles("new", count, count+identicalCount); !isAtOnce {
							h.runImport("new")
						}
						var expectedRuns []string
						for index := range count {
							h.writeFile(fmt.Sprint("new/", index), "other")
							expectedRuns = append(expectedRuns, fmt.Sprint(index, "=other"))
						}
						require.Equal(t, Counts{StateSucceeded: count + identicalCount}, h.runImport("new"))
						require.ElementsMatch(t, expectedRuns, h.cluster.runs)
					})
				})
			}
		}
	}
}

func TestRowsOfACancelledImportRunInAnother(t *testing.T) {
	for _, source := range []string{"main.csv", "new.csv"} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			h.writeFile("main.csv", "payload\nown")
			h.runImport("main.csv")
			h.writeFile("wrong.csv", "payload\na")
			h.cluster.unfinished["a"] = make(chan struct{})
			runner := h.open("wrong.csv")
			require.NoError(t, runner.Run(t.Context(), false))
			require.NoError(t, runner.Cancel(t.Context()))
			require.Equal(t, Counts{StateCancelled: 1}, runner.Store.GetCounts())
			runner.Store.Close()
			require.NoError(t, os.Remove(h.getPath("wrong.csv")))
			h.cluster = newFakeCluster()
			h.writeFile(source, "payload\nown\na")
			require.Equal(t, Counts{StateSucceeded: 2}, h.runImport(source), source)
			require.Contains(t, h.cluster.runs, "a=a", source)
		})
	}
}

func TestManifestThatMovesBeforeItsFilesRunsOnce(t *testing.T) {
	const count = 10
	for _, earlyCount := range []int{0, 4} {
		for _, arrivesDuringRun := range []bool{false, true} {
			runOnHost(t, func(t *testing.T, h *testHost) {
				manifest := h.writeNumberedFiles("old", 0, count)
				h.writeFile("old/all.csv", manifest)
				h.runImport("old/all.csv")
				require.NoError(t, os.RemoveAll(h.getPath("old")))
				h.cluster.expireKeys()
				h.writeFile("new/all.csv", manifest+"extra\n")
				h.writeFile("new/extra", "extra") // the run waits for it to settle
				if h.writeNumberedFiles("new", 0, earlyCount); arrivesDuringRun {
					time.AfterFunc(settleTime/2, func() { h.writeNumberedFiles("new", earlyCount, count) })
				}
				require.Equal(t, Counts{StateSucceeded: earlyCount + 1, StateRejected: count - earlyCount}, h.runImport("new/all.csv"))
				h.writeNumberedFiles("new", earlyCount, count)
				require.Equal(t, Counts{StateSucceeded: count + 1}, h.runImport("new/all.csv"))
				require.Len(t, h.cluster.runs, count+1)
			})
		}
	}
}

func TestInterruptedResubmissionOfCopiedRecordsContinues(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *testHost) {
		h.writeNumberedFiles("old", 0, 10)
		original := h.open("old")
		require.NoError(t, original.Run(t.Context(), false))
		original.Store.ChangeStates(StateSucceeded, StateAccepted)
		require.NoError(t, original.Store.Save())
		original.Store.Close()
		require.NoError(t, os.RemoveAll(h.getPath("old")))
		require.Equal(t, Counts{StateExpired: 3}, h.runPart("part", 0, 3, false))
		runner := h.open("new")
		runner.resubmitDocuments(t.Context(), StateExpired)
		require.NoError(t, runner.Store.Save())
		runner.Store.Close()
		require.Equal(t, Counts{StateSucceeded: 3}, h.runImport("new"))
	})
}

func TestMovedSourceTakesOverWhatATrialHasResubmitted(t *testing.T) {
	for _, trigger := range []string{"whole", "interrupted", "two steps"} {
		t.Run(trigger, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *testHost) {
				h.writeNumberedFiles("old", 0, 10)
				original := h.open("old")
				require.NoError(t, original.Run(t.Context(), true))
				original.Store.ChangeStates(StateSucceeded, StateExpired)
				require.NoError(t, original.Store.Save())
				original.Store.Close()
				require.NoError(t, os.RemoveAll(h.getPath("old")))
				h.cluster.expireKeys()
				h.writeNumberedFiles("trial", 0, 2)
				require.Equal(t, Counts{StateSucceeded: 2}, h.runImport("trial", StateExpired))
				require.NoError(t, os.RemoveAll(h.getPath("trial")))
				if trigger == "two steps" {
					h.orderImportsByUse() // the part makes the original the first candidate
					h.runPart("part", 2, 5, false)
				}
				if h.writeNumberedFiles("new", 0, 10); trigger == "interrupted" {
					h.open("new").Store.Close()
				}
				require.Equal(t, Counts{StateSucceeded: 2, StateExpired: 8}, h.runPart("all", 0, 10, false))
			})
		})
	}
}

func TestFilesThatArriveAfterTheirManifestTakeOverWhatATrialHasResubmitted(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			manifest := h.writeNumberedFiles("old", 0, 10)
			h.writeFile("old/all.csv", manifest)
			original := h.open("old/all.csv")
			require.NoError(t, original.Run(t.Context(), true))
			original.Store.ChangeStates(StateSucceeded, StateExpired)
			require.NoError(t, original.Store.Save())
			original.Store.Close()
			require.NoError(t, os.RemoveAll(h.getPath("old")))
			h.cluster.expireKeys()
			h.writeFile("trial/all.csv", h.writeNumberedFiles("trial", 0, 2))
			require.Equal(t, Counts{StateSucceeded: 2}, h.runImport("trial/all.csv", StateExpired))
			require.NoError(t, os.RemoveAll(h.getPath("trial")))
			h.cluster.expireKeys()

			h.writeFile("new/all.csv", manifest)
			if h.writeNumberedFiles("new", 2, 10); isTruncated {
				h.writeFile("new/0", "")
				h.writeFile("new/1", "")
			}
			h.runImport("new/all.csv")
			h.writeNumberedFiles("new", 0, 2)
			require.Equal(t, Counts{StateSucceeded: 10}, h.runImport("new/all.csv", StateExpired))
			require.Len(t, h.cluster.runs, 2*10)
		})
	}
}
