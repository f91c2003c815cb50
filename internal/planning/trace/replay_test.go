package trace

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

var testProfile = &workload.Profile{Stages: []workload.Stage{
	{Name: "s", Effect: "none", MaxBatch: 1, Cost: workload.Cost{TypeFactor: map[string]float64{"pdf": 3, "scan": 2, "jpg": 2}}},
}}

func readReplay(t *testing.T, text string, options Options) *Replay {
	t.Helper()
	options.Deadline = time.Second
	replay, err := Read("trace", strings.NewReader(text), testProfile, options)
	require.NoError(t, err)
	return replay
}

// listMeasuredArrivals returns the arrivals after warm-up, with times from its end and without IDs.
func listMeasuredArrivals(w *workload.Workload) (measured []workload.Arrival) {
	arrivals := w.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if arrival.At, arrival.ID = arrival.At-w.Warmup(), 0; arrival.At >= 0 {
			measured = append(measured, arrival)
		}
	}
	return measured
}

// formatRows returns 100 rows, 0.7 s apart, that cross midnight.
func formatRows(timeLayout, documentType string) (rows []string) {
	start := time.Date(2027, 1, 8, 23, 59, 30, 0, time.UTC)
	for index := range 100 {
		rows = append(rows, fmt.Sprintf("%s,%d,%s", start.Add(time.Duration(index)*700*time.Millisecond).Format(timeLayout), 1000+index, documentType))
	}
	return rows
}

func joinRows(rows ...[]string) string {
	return "time,size_bytes,type\n" + strings.Join(slices.Concat(rows...), "\n")
}

func TestUntidyTracesGiveTheCleanWorkload(t *testing.T) {
	const timeOfDay = "15:04:05.000"
	rows, timesOfDay := formatRows(time.RFC3339Nano, "pdf"), formatRows(timeOfDay, "pdf")
	clean := readReplay(t, joinRows(rows), Options{})
	require.Empty(t, clean.Warnings)
	for name, test := range map[string]struct{ text, expectedWarning string }{
		"media type":                  {text: joinRows(formatRows(time.RFC3339Nano, "Application/PDF; version=1.7"))},
		"extension":                   {text: joinRows(formatRows(time.RFC3339Nano, ".pdf"))},
		"file name":                   {text: joinRows(formatRows(time.RFC3339Nano, "in/report.v2.PDF"))},
		"times of day":                {text: joinRows(timesOfDay)},
		"times of day sorted as text": {text: joinRows(slices.Sorted(slices.Values(timesOfDay)))},
		"row of an earlier day":       {joinRows([]string{"2027-01-07T23:59:40Z,5,pdf"}, rows), "Line 2 is left out: its time is 23h59m50s away"},
		"row of a later day":          {joinRows(rows[:9], []string{"2027-02-08T23:59:40Z,5,pdf"}, rows[9:]), "Line 11 is left out"},
	} {
		t.Run(name, func(t *testing.T) {
			replay := readReplay(t, test.text, Options{})
			require.Equal(t, clean.Workload, replay.Workload)
			require.Contains(t, strings.Join(replay.Warnings, "\n"), test.expectedWarning)
			require.Equal(t, test.expectedWarning == "", len(replay.Warnings) == 0)
		})
	}
}

func TestTypesThatTheProfileLacks(t *testing.T) {
	tiff, jpeg := formatRows(time.RFC3339Nano, "image/tiff"), formatRows(time.RFC3339Nano, "image/jpeg")
	_, err := Read("trace", strings.NewReader(joinRows(tiff)), testProfile, Options{Deadline: time.Second})
	require.ErrorContains(t, err, `no type of the trace, such as ["image/tiff"], is in the profile; map them with --type-map`)

	mixed := joinRows(tiff[:25], jpeg[25:])
	replay := readReplay(t, mixed, Options{})
	require.Equal(t, map[string]float64{"image/tiff": 0.25, "jpg": 0.75}, replay.Workload.Streams[0].Types)
	require.Contains(t, replay.Warnings[0], `25 of 100 requests get the type factor 1, because the profile lacks their types, such as ["image/tiff"]`)

	for target, expected := range map[string]string{"Scan": "scan", UnitFactorType: UnitFactorType} {
		replay = readReplay(t, mixed, Options{TypeMap: map[string]string{"Image/TIFF": target}})
		require.Equal(t, map[string]float64{expected: 0.25, "jpg": 0.75}, replay.Workload.Streams[0].Types)
		require.Empty(t, replay.Warnings)
	}
	require.Contains(t, readReplay(t, "time_s,size_bytes\n1,1\n2,1", Options{}).Warnings[0], "no type column")
}

func TestRoundedTimesAreSpread(t *testing.T) {
	countDistinctTimes := func(replay *Replay) int {
		return len(slices.CompactFunc(listMeasuredArrivals(replay.Workload), func(a, b workload.Arrival) bool { return a.At == b.At }))
	}
	seconds, minutes := joinRows(formatRows(time.DateTime, "pdf")), joinRows(formatRows("2006-01-02 15:04", "pdf"))
	replay := readReplay(t, seconds, Options{})
	require.Equal(t, 100, countDistinctTimes(replay))
	require.Contains(t, replay.Warnings[0], "rounded to 1s")
	require.Equal(t, 100, countDistinctTimes(readReplay(t, minutes, Options{Resolution: new(time.Minute)})))
	require.Equal(t, 2, countDistinctTimes(readReplay(t, minutes, Options{Resolution: new(time.Duration(0))})))
}

func TestIdlePeriodsAreShortened(t *testing.T) {
	replay := readReplay(t, "time_s\n0\n1\n2\n86400\n86401\n86402", Options{})
	require.InDelta(t, 4+minIdleLimit.Seconds(), replay.Workload.DurationSeconds, 0.002)
	require.Len(t, listMeasuredArrivals(replay.Workload), 6)
}

func TestWarmupCopyOfABurstIsOneDeadlineEarlier(t *testing.T) {
	require.Equal(t, 20*time.Second, readReplay(t, "time,deadline_s\n0,20\n0.1,20", Options{}).Workload.Warmup())
}

func TestWorkloadReplaysTheTrace(t *testing.T) {
	w := readReplay(t, "time,stream,size_bytes,type,deadline_ms\n3.5,a,30,SCAN,100\n0.5,a,10,pdf,100\n1.25,A,20,pdf,900\n", Options{}).Workload
	require.Equal(t, []workload.Arrival{
		{SizeBytes: 10, Type: "pdf"},
		{At: 750 * time.Millisecond, Stream: 1, SizeBytes: 20, Type: "pdf"},
		{At: 3 * time.Second, SizeBytes: 30, Type: "scan"},
	}, listMeasuredArrivals(w))
	require.Equal(t, "a@900ms", w.Streams[1].Name)
}
