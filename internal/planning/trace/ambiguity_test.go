package trace

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousColumnsAndUnitsAreErrorsThatAFlagResolves(t *testing.T) {
	for name, test := range map[string]struct {
		text, expectedError string
		kind                ColumnKind
		fix                 ColumnOptions
	}{
		"nginx": {
			"time_s,bytes,request_length\n1,300,90000\n2,300,90000", `column "bytes" or in ["request_length"]`,
			ColumnSize, ColumnOptions{"request_length", "bytes"},
		},
		"Caddy": {
			`{"t_s": 1, "size": 9000, "bytes_read": 90000}` + "\n" + `{"t_s": 2, "size": 9000, "bytes_read": 90000}`, "--size-column",
			ColumnSize, ColumnOptions{"bytes_read", "bytes"},
		},
		"only the response's size":        {"time_s,status,bytes\n1,200,5\n2,200,5", "size of the response", ColumnSize, ColumnOptions{Name: "bytes"}},
		"unknown size name":               {"time_s,bodyKiB\n1,5\n2,5", `may be in ["bodyKiB"]`, ColumnSize, ColumnOptions{Name: "bodyKiB"}},
		"unknown type name":               {"time_s,content_type\n1,pdf\n2,pdf", "--type-column none", ColumnType, ColumnOptions{Name: NoColumn}},
		"unknown stream name":             {"time_s,tenantId\n1,a\n2,b", "--stream-column", ColumnStream, ColumnOptions{Name: "tenantId"}},
		"duration as the time":            {"time_ms,start\n31,10:00:01\n25,10:00:02", `or in ["start"]`, ColumnTime, ColumnOptions{Name: "start"}},
		"duration beside an event's time": {"time_ms,event_time\n31,10:00:01\n25,10:00:02", `or in ["event_time"]`, ColumnTime, ColumnOptions{Name: "event_time"}},
		"duration beside a creation":      {"time_ms,queued_at\n31,10:00:01\n25,10:00:02", `or in ["queued_at"]`, ColumnTime, ColumnOptions{Name: "queued_at"}},
		"nested deadline": {
			`{"t_s": 1, "request": {"deadline_ms": 150}}` + "\n" + `{"t_s": 2, "request": {"deadline_ms": 150}}`, "--deadline-column none",
			ColumnDeadline, ColumnOptions{Name: "request.deadline_ms"},
		},
		"timeout as the deadline": {"time_s,timeout_ms\n1,150\n2,150", `may be in ["timeout_ms"]`, ColumnDeadline, ColumnOptions{Name: NoColumn}},
		"kilobytes":               {"time_s,size\n1,120\n2,3000", "--size-unit", ColumnSize, ColumnOptions{Unit: "kb"}},
		"fractional sizes":        {"time_s,size\n1,12000.5\n2,30000", "--size-unit", ColumnSize, ColumnOptions{Unit: "kb"}},
		"relative milliseconds":   {"time\n0\n250", "--time-unit", ColumnTime, ColumnOptions{Unit: "ms"}},
		"monotonic clock":         {"time\n500000000000\n500000000250", "--time-unit", ColumnTime, ColumnOptions{Unit: "us"}},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Deadline: time.Second}
			_, err := Read("trace", strings.NewReader(test.text), testProfile, options)
			require.ErrorContains(t, err, test.expectedError)
			options.Columns[test.kind] = test.fix
			require.NotContains(t, strings.Join(readReplay(t, test.text, options).Warnings, "\n"), "states no unit")
		})
	}
}

func TestUnambiguousColumnsNeedNoFlag(t *testing.T) {
	for _, header := range []string{"size_bytes,status", "size_bytes,response_bytes", "file_size_bytes,http_status"} {
		replay := readReplay(t, "time_s,type,"+header+"\n1,pdf,7,200\n2,pdf,7,200", Options{})
		require.Empty(t, replay.Warnings, header)
		require.Equal(t, int64(7), replay.requests[0].sizeBytes)
	}
}

func TestAssumedUnitsAreWarnings(t *testing.T) {
	warnings := readReplay(t, "time,size,type\n0.5,90000,pdf\n2,90000,pdf", Options{}).Warnings
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0], "read as seconds")
	require.Contains(t, warnings[1], "read as bytes")
}

func TestTimesOfDayBesideADateColumnAreRefused(t *testing.T) {
	for _, dateColumn := range []string{"date", "request_date", "Day"} {
		options := Options{Deadline: time.Second}
		options.Columns[ColumnTime].Name = "time"
		text := dateColumn + ",time\n2027-01-04,14:00:01\n2027-01-05,14:00:02"
		_, err := Read("trace", strings.NewReader(text), testProfile, options)
		require.ErrorContains(t, err, "merge them into one column", dateColumn)
	}
}
