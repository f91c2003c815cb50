package trace

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestSpellingsGiveTheSameRequests(t *testing.T) {
	const plain = "time,stream,size_bytes,type,deadline_ms\n0.25,a,2048,pdf,150\n1.75,b,1024,scan,2000\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	withTimes := func(first, second string) string {
		return strings.NewReplacer("0.25", first, "1.75", second).Replace(plain)
	}
	expected := []request{{0, 150 * time.Millisecond, 2048, "a", "pdf", 0}, {1500 * time.Millisecond, 2 * time.Second, 1024, "b", "scan", 0}}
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
		"JSON Lines": `{"time": 0.250, "stream": "a", "size_bytes": 2048.000, "type": "pdf", "deadline_ms": 150, "tags": [1], "note": null}` + "\r\n\n" +
			`{"deadline_ms": "2000", "type": "scan", "size_bytes": 1024, "stream": "b", "time": 1.750}`,
		"one ambiguous date": withTimes("01/02/2027 10:00:00.25", "01/02/2027 10:00:01.75"),
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, expected, readRequests(t, text, Options{})) })
	}
	var options Options
	options.Columns = [ColumnKindCount]ColumnOptions{{"Start", "ms"}, {Name: "type"}, {Name: "doc.length_kib"}, {Name: "doc.format"}, {"budget", "s"}}
	for name, text := range map[string]string{
		"named CSV columns": "time,start,type,doc.length_kib,doc.format,budget\n9,250,a,2,pdf,0.15\n9,1750,b,1,scan,2\n",
		"named nested keys": `{"start": 250, "type": "a", "doc": {"length_kib": 2, "format": "pdf"}, "budget": 0.15}
			{"start": 1750, "type": "b", "doc": {"length_kib": 1.000, "format": "scan"}, "budget": 2}`,
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, expected, readRequests(t, text, options)) })
	}
}

// readRequests returns the requests of text without their lines.
func readRequests(t *testing.T, text string, options Options) []request {
	t.Helper()
	content, err := readRecording(strings.NewReader(text), nil, options)
	require.NoError(t, err)
	for index := range content.requests {
		content.requests[index].line = 0
	}
	return content.requests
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
		"time,deadline_ms\n0.25,2.000\n":      "either decimals or thousands",
		"time\n46401.5\n":                     "serial date",
		"time\n2027-01-08\n":                  "with a time of day",
		"time\n2027-01-08 10:00\n12\n":        "line 3: column \"time\", value \"12\": the time is in another notation",
		"time\n1/2/27 23:59\n1/3/27 00:00\n":  "line 3: column \"time\", value \"1/3/27 00:00\": the date may start with either",
		"time\n2027-02-30 10:00\n":            "expected a valid date",
		"time\n2027-01-08 10:00 PST\n2027-01": "line 2",
		"time,stream\n1,Z\xfcrich\n":          "line 2: column \"stream\", value \"Z\ufffdrich\": the text is not valid UTF-8",
		"time_\xb5s\n1\n2\n":                  "not valid UTF-8",
		"time,gr\xf6\xdfe\n1,1\n":             "not valid UTF-8",
		"time\n1.79937E+09\n1.79937E+09":      "lost digits to rounding",
		"time\n1,79937E+12\n":                 "the row has 2 fields",
		"time;x\n1,79937E+12;a\n":             "lost digits to rounding",
		"time\n03:07.3\n":                     "only minutes and seconds",
		"time\n1/13/2027 10:00\n1/13/2027 10:00\n1/13/2027 10:01": "rounded to 1m0s",
		"time_s\n5\n5\n":                           "all 2 rows have the same time",
		"time\n9:00\n17:00\n9:01\n17:01\n":         "line 4: the time of day is out of order",
		"time\n12:00\n18:00\n23:00\n3:00\n11:00\n": "line 5: the time of day is out of order",
		"{\"time\": 1}\n{\"time\": 2":              "line 2: expected one JSON object per line",
		"[\n{\"time\": 1}]":                        "line 1: expected one JSON object per line",
		"{\"time\": 1}\n{\"at2\": 2}":              `line 2: column "time", value "": expected a number`,
		`{"start": 1}`:                             "--time-column",
	} {
		if _, err := Read("trace", strings.NewReader(text), testProfile, Options{Deadline: time.Second}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestOptionErrorsNameTheFlag(t *testing.T) {
	for expected, options := range map[string]Options{
		"pass --deadline":           {},
		`found no column "length"`:  {Deadline: time.Second, Columns: [ColumnKindCount]ColumnOptions{ColumnSize: {Name: "length"}}},
		`--time-unit is "hours"`:    {Deadline: time.Second, Columns: [ColumnKindCount]ColumnOptions{ColumnTime: {Unit: "hours"}}},
		"--type-map a=b: expected":  {Deadline: time.Second, TypeMap: map[string]string{"a": "b"}},
		"--time-resolution must be": {Resolution: new(-time.Second)},
	} {
		_, err := Read("trace", strings.NewReader("time_s\n1\n2\n"), testProfile, options)
		require.ErrorContains(t, err, expected)
	}
}

func TestKeyThatAppearsAfterTheSampleIsNotIgnored(t *testing.T) {
	const line = `{"time": 1}` + "\n"
	text := strings.Repeat(line, sampleBytes/len(line)+1) + `{"time": 2, "deadline_ms": 5}`
	_, err := readRecording(strings.NewReader(text), nil, Options{Deadline: time.Second})
	require.ErrorContains(t, err, `key "deadline_ms" occurs in no line of the file's first MiB`)
}

func FuzzRead(f *testing.F) {
	f.Add("time;size;deadline_ms\n0,5;1.024;100\n01/02/2027 10:00;1e3;\n")
	f.Add("time,type\n23:59:59,pdf\n00:00:01,x/pdf\n")
	f.Add("{\"time\":1,\"a\":{\"b\":null}}\n{\"time\":2e3}\n")
	f.Fuzz(func(t *testing.T, text string) {
		if replay, err := Read("trace", strings.NewReader(text), testProfile, Options{Deadline: time.Second}); err == nil {
			require.Len(t, listMeasuredArrivals(replay.Workload), len(replay.requests))
		}
	})
}
