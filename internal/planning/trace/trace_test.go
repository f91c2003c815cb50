package trace

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"example.com/vireo/internal/planning/workload"
)

func TestSpellingsGiveTheSameRequests(t *testing.T) {
	const plain = "time,stream,size_bytes,type,deadline_ms\n0.25,a,2048,pdf,150\n1.75,b,1024,scan,2000\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	withTimes := func(first, second string) string {
		return strings.NewReplacer("0.25", first, "1.75", second).Replace(plain)
	}
	expected := []request{{0, 150 * time.Millisecond, 2048, "a", "pdf"}, {1500 * time.Millisecond, 2 * time.Second, 1024, "b", "scan"}}
	for name, text := range map[string]string{
		"plain":                  plain,
		"BOM and CRLF":           "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"UTF-16":                 utf16,
		"title and blank rows":   "Export\nDate,2027-01-08\n\n" + strings.ReplaceAll(plain, "\n", "\n,,,,\n\n"),
		"tabs":                   strings.ReplaceAll(plain, ",", "\t"),
		"decimal commas":         "sep=;\nTime;Team;Size (bytes);Type;Deadline [ms]\n0,25;a;2.048;pdf;150\n1,75;b;1.024;scan;2.000\n",
		"other units and order":  "deadline_s, size_kib, note, type, stream, time_ms\n0.15, 2, x, pdf, a, 250\n2, 1.0, \"y, z\", scan, b, 1750",
		"exponents":              strings.Replace(plain, "2048", "2.048E+03", 1),
		"Unix milliseconds":      withTimes("1799366400250", "1799366401750"),
		"ISO dates with offsets": withTimes("2027-01-08T23:59:59.25Z", "2027-01-09T01:00:00.75+01:00"),
		"month first":            withTimes("1/12/2027 11:59:59.25 pm", "1/13/2027 12:00:00.75 am"),
		"day first":              withTimes("31.01.2027 23:59:59.25", "01.02.2027 00:00:00.75"),
		"one ambiguous date":     withTimes("01/02/2027 10:00:00.25", "01/02/2027 10:00:01.75"),
	} {
		trace, err := Read(strings.NewReader(text), 0)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if !slices.Equal(trace.requests, expected) {
			t.Errorf("%s: requests = %v, expected %v", name, trace.requests, expected)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                    "found no header with a time column",
		"time\n":                              "found 0 requests",
		"time,size\n1,5\n\n2,n/a\n":           `line 4: column "size", value "n/a": expected a number`,
		"time,size\n1,-5\n":                   "line 2: column \"size\", value \"-5\": expected a value between 0 and",
		"time,size\n1,5\n2,1,024\n":           "line 3: the row has 3 fields, but the header has 2",
		"time,size\n1,5\n2\n":                 "line 3: the row has 1 fields",
		"time,type\n1,\"pdf\n2,pdf\n":         "line 2: extraneous or missing \"",
		"time,deadline\n1,5\n":                "states no unit",
		"date,time\n":                         "have the same meaning",
		"time;type\n1,234;a\n2,345;a\n":       "either decimals or thousands",
		"time\n46401.5\n":                     "serial date",
		"time\n2027-01-08\n":                  "with a time of day",
		"time\n2027-01-08 10:00\n12\n":        "line 3: column \"time\", value \"12\": the time is in another notation",
		"time\n1/2/27 23:59\n1/3/27 00:00\n":  "line 3: column \"time\", value \"1/3/27 00:00\": the date may start with either",
		"time\n2027-02-30 10:00\n":            "expected a valid date",
		"time\n2027-01-08 10:00 PST\n2027-01": "line 2",
	} {
		if _, err := Read(strings.NewReader(text), time.Second); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
	if _, err := Read(strings.NewReader("time\n1\n2\n"), 0); err == nil || !strings.Contains(err.Error(), "--deadline") {
		t.Errorf("without a deadline: error %v, expected it to name --deadline", err)
	}
}

func TestWorkloadReplaysTheTrace(t *testing.T) {
	trace, err := Read(strings.NewReader("time,stream,size,type,deadline_ms\n3.5,a,30,SCAN,100\n0.5,a,10,pdf,100\n1.25,A,20,pdf,900\n"), 0)
	require.NoError(t, err)
	profile := &workload.Profile{Stages: []workload.Stage{{Name: "s", Effect: "none", MaxBatch: 1, Cost: workload.Cost{TypeFactor: map[string]float64{"scan": 2}}}}}
	w, err := trace.BuildWorkload("trace", profile)
	require.NoError(t, err)
	var measured []workload.Arrival
	arrivals := w.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if arrival.At, arrival.ID = arrival.At-w.Warmup(), 0; arrival.At >= 0 {
			measured = append(measured, arrival)
		}
	}
	expected := []workload.Arrival{
		{SizeBytes: 10, Type: "pdf"},
		{At: 750 * time.Millisecond, Stream: 1, SizeBytes: 20, Type: "pdf"},
		{At: 3 * time.Second, SizeBytes: 30, Type: "scan"},
	}
	if !slices.Equal(measured, expected) || w.Streams[1].Name != "a@900ms" {
		t.Errorf("arrivals = %v in streams %v, expected %v", measured, w.Streams, expected)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("time;size;deadline_ms\n0,5;1.024;100\n01/02/2027 10:00;1e3;\n")
	f.Fuzz(func(t *testing.T, text string) {
		if trace, err := Read(strings.NewReader(text), time.Second); err == nil {
			if requests := trace.listSpreadRequests(); requests[0].at < 0 {
				t.Errorf("the first request is at %v, expected no negative time", requests[0].at)
			}
		}
	})
}
