// Package trace reads a CSV file of recorded requests into the streams of a
// workload, so that the planner can replay a user's own traffic.
//
// It accepts the forms in which spreadsheets and databases export such a file.
// A value with two plausible readings is an error that names its line, never a guess.
package trace

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// sampleBytes is the start of a file, in which the header and the number and date conventions are found.
	sampleBytes = 1 << 20
	// defaultStream and defaultType stand in for absent columns.
	defaultStream, defaultType = "default", ""
	// defaultSizeBytes is the size at which a cost curve's size term is size_ms.
	defaultSizeBytes = 100 << 10
)

// Trace is a list of requests, in the order of the file.
type Trace struct {
	requests []request
	layout   *layout
}

type request struct {
	// at counts from the first row, and is negative for an earlier request.
	at, deadline         time.Duration
	sizeBytes            int64
	stream, documentType string
}

// Read parses a trace. defaultDeadline applies to rows without a deadline; if
// it is 0, such a row is an error.
func Read(input io.Reader, defaultDeadline time.Duration) (*Trace, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder())), sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	layout, err := findLayout(sample)
	if err != nil {
		return nil, err
	}
	parser := &rowParser{layout: layout, defaultDeadline: defaultDeadline, names: make(map[string]string)}
	// An error here may only mean that the sample ends inside a row; the second pass reports real ones.
	_ = layout.scanRows(bytes.NewReader(sample), parser.observeRow)
	trace := &Trace{layout: layout}
	err = layout.scanRows(text, func(row []string) error {
		parsed, err := parser.parseRow(row)
		trace.requests = append(trace.requests, parsed)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(trace.requests) < 2 {
		return nil, fmt.Errorf("found %d requests below the header on line %d, expected at least 2", len(trace.requests), layout.headerLine)
	}
	return trace, nil
}

// scanRows calls handle with the trimmed fields of each row below the header,
// except blank rows, comments and repetitions of the header.
func (l *layout) scanRows(input io.Reader, handle func(row []string) error) error {
	buffered := bufio.NewReader(input)
	for range l.headerLine {
		if _, err := buffered.ReadString('\n'); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	reader := newCSVReader(buffered, l.separator)
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", l.headerLine+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return err
		}
		fieldCount := len(row)
		if row = trimFields(row); len(row) == 0 || slices.Equal(row, l.header) {
			continue
		}
		if len(row) > l.fieldCount || fieldCount <= l.lastIndex {
			err = fmt.Errorf("the row has %d fields, but the header has %d", fieldCount, l.fieldCount)
		} else {
			err = handle(row)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", l.headerLine+line, err)
		}
	}
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return reader
}

// trimFields removes the space around each field, and the empty fields at the
// end. It returns nothing for a comment.
func trimFields(row []string) []string {
	for i := range row {
		row[i] = strings.TrimSpace(strings.TrimPrefix(row[i], "\ufeff"))
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	if len(row) == 1 && strings.HasPrefix(row[0], "#") {
		return nil
	}
	return row
}

// rowParser holds what the rows of one file have in common.
type rowParser struct {
	layout          *layout
	defaultDeadline time.Duration
	numbers         numberParser
	times           timeParser
	// names interns stream and type names, which would otherwise keep their rows in memory.
	names map[string]string
}

func (p *rowParser) observeRow(row []string) error {
	p.times.observe(p.layout.getField(row, columnTime))
	for _, kind := range []columnKind{columnTime, columnSize, columnDeadline} {
		p.numbers.observe(p.layout.getField(row, kind))
	}
	return nil
}

func (p *rowParser) parseRow(row []string) (parsed request, err error) {
	l := p.layout
	parsed = request{
		stream: p.intern(l.getField(row, columnStream), defaultStream), documentType: p.intern(l.getField(row, columnType), defaultType),
		sizeBytes: defaultSizeBytes, deadline: p.defaultDeadline,
	}
	if parsed.at, err = p.times.parse(l.getField(row, columnTime), l.columns[columnTime].unit, &p.numbers); err != nil {
		return parsed, l.describeError(row, columnTime, err)
	}
	if l.has(columnSize) {
		size, err := p.parseQuantity(row, columnSize, 0, 1<<50)
		if err != nil {
			return parsed, err
		}
		parsed.sizeBytes = max(size, 1)
	}
	if l.getField(row, columnDeadline) != "" {
		nanoseconds, err := p.parseQuantity(row, columnDeadline, float64(time.Millisecond), float64(24*time.Hour))
		parsed.deadline = time.Duration(nanoseconds)
		return parsed, err
	}
	if parsed.deadline == 0 {
		return parsed, errors.New("the request has no deadline: fill a deadline_ms column, or pass --deadline")
	}
	return parsed, nil
}

// parseQuantity returns a field in bytes or nanoseconds, which must lie between minimum and maximum.
func (p *rowParser) parseQuantity(row []string, kind columnKind, minimum, maximum float64) (int64, error) {
	unit := p.layout.columns[kind].unit
	value, err := p.numbers.parse(p.layout.getField(row, kind), unit == 1)
	if err == nil && !(value*unit >= minimum && value*unit <= maximum) {
		err = fmt.Errorf("expected a value between %g and %g", minimum/unit, maximum/unit)
	}
	if err != nil {
		return 0, p.layout.describeError(row, kind, err)
	}
	return int64(math.Round(value * unit)), nil
}

// intern returns the first spelling of name, ignoring case and Unicode normalization.
func (p *rowParser) intern(name, defaultName string) string {
	if name == "" {
		return defaultName
	}
	if _, found := p.names[name]; !found {
		name = strings.Clone(name)
		folded := strings.ToLower(norm.NFKC.String(name))
		if _, found := p.names[folded]; !found {
			p.names[folded] = name
		}
		p.names[name] = p.names[folded]
	}
	return p.names[name]
}
