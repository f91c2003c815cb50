package trace

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
)

// maxHeaderLine bounds the title lines above the header.
const maxHeaderLine = 50

type columnKind int

const (
	columnTime columnKind = iota
	columnStream
	columnSize
	columnType
	columnDeadline
	columnKindCount
)

var timeUnits = map[string]float64{
	"ns": 1, "us": float64(time.Microsecond), "µs": float64(time.Microsecond), "ms": float64(time.Millisecond),
	"s": float64(time.Second), "sec": float64(time.Second), "seconds": float64(time.Second),
}

// columnSpellings lists the names of each kind of column, without case and
// punctuation, and the units that may follow a name.
var columnSpellings = [columnKindCount]struct {
	names []string
	units map[string]float64
}{
	columnTime: {
		[]string{"time", "timestamp", "timestamputc", "t", "ts", "at", "date", "datetime", "arrival", "arrivaltime", "arrivedat", "createdat", "receivedat", "submittedat"},
		timeUnits,
	},
	columnStream:   {names: []string{"stream", "team", "tenant"}},
	columnSize:     {[]string{"size", "filesize", "documentsize", "bytes"}, map[string]float64{"b": 1, "bytes": 1, "kb": 1e3, "kib": 1 << 10, "mb": 1e6, "mib": 1 << 20}},
	columnType:     {names: []string{"type", "doctype", "documenttype", "filetype"}},
	columnDeadline: {[]string{"deadline", "slo"}, timeUnits},
}

type column struct {
	// name is empty if the file lacks the column.
	name  string
	index int
	// unit is the bytes or nanoseconds of the value 1, or 0 if the name states none.
	unit float64
}

// layout locates the columns of a file.
type layout struct {
	separator  rune
	headerLine int
	header     []string
	// fieldCount includes the header's empty fields; lastIndex is that of the last known column.
	fieldCount, lastIndex int
	columns               [columnKindCount]column
}

// findLayout takes the first line with a time column, under any separator, as the header.
func findLayout(sample []byte) (*layout, error) {
	lines := bytes.SplitN(sample, []byte("\n"), maxHeaderLine+1)
	for index, line := range lines[:min(len(lines), maxHeaderLine)] {
		var best *layout
		for _, separator := range ",;\t|" {
			fields, err := newCSVReader(bytes.NewReader(line), separator).Read()
			if err == nil && isHeader(fields) && (best == nil || len(fields) > best.fieldCount) {
				best = &layout{separator: separator, headerLine: index + 1, fieldCount: len(fields), header: trimFields(fields)}
			}
		}
		if best != nil {
			return best, best.assignColumns()
		}
	}
	if bytes.Count(sample, []byte("\r")) > 1 && len(lines) == 1 {
		return nil, errors.New("line 1: lines end in CR alone; save the file with LF or CRLF")
	}
	return nil, errors.New("line 1: found no header with a time column, such as: time,stream,size_bytes,type,deadline_ms")
}

// isHeader tells a header from a title line such as "Date,2027-01-08".
func isHeader(fields []string) bool {
	hasTime := slices.ContainsFunc(fields, func(field string) bool {
		kind, _, found := identifyColumn(field)
		return found && kind == columnTime
	})
	return hasTime && !slices.ContainsFunc(fields, func(field string) bool {
		return strings.IndexFunc(strings.TrimSpace(field), unicode.IsDigit) == 0
	})
}

func identifyColumn(field string) (kind columnKind, unit float64, found bool) {
	normalized := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, field)
	for kind, spelling := range columnSpellings {
		if slices.Contains(spelling.names, normalized) {
			return columnKind(kind), 0, true
		}
		for _, name := range spelling.names {
			if suffix, ok := strings.CutPrefix(normalized, name); ok && spelling.units[suffix] > 0 {
				return columnKind(kind), spelling.units[suffix], true
			}
		}
	}
	return 0, 0, false
}

func (l *layout) assignColumns() error {
	for index, name := range l.header {
		kind, unit, found := identifyColumn(name)
		switch {
		case !found:
			continue
		case l.has(kind):
			return fmt.Errorf("line %d: columns %q and %q have the same meaning; merge them, or rename one", l.headerLine, l.columns[kind].name, name)
		case kind == columnDeadline && unit == 0:
			return fmt.Errorf("line %d: column %q states no unit; name it deadline_ms or deadline_s", l.headerLine, name)
		case kind == columnSize && unit == 0:
			unit = 1
		}
		l.columns[kind], l.lastIndex = column{name, index, unit}, index
	}
	return nil
}

// listIgnoredColumns returns the header's names that have no meaning here.
func (l *layout) listIgnoredColumns() []string {
	return slices.DeleteFunc(slices.Clone(l.header), func(name string) bool {
		_, _, found := identifyColumn(name)
		return found || name == ""
	})
}

func (l *layout) has(kind columnKind) bool { return l.columns[kind].name != "" }

func (l *layout) getField(row []string, kind columnKind) string {
	if !l.has(kind) || l.columns[kind].index >= len(row) {
		return ""
	}
	return row[l.columns[kind].index]
}

func (l *layout) describeError(row []string, kind columnKind, err error) error {
	return fmt.Errorf("column %q, value %.60q: %w", l.columns[kind].name, l.getField(row, kind), err)
}
