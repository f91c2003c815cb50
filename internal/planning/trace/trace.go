// Package trace reads recorded requests, as CSV or JSON Lines, into the streams
// of a workload, so that a user's own traffic can be replayed.
//
// It accepts the forms in which spreadsheets and databases export such a file.
// A value with two plausible readings is an error that names its line, never a
// guess. Each assumption that can change a fleet is listed in Replay.Warnings.
package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode/utf8"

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
	// byteOrderMark also starts a line where files were concatenated.
	byteOrderMark = "\ufeff"
)

var errNotUTF8 = errors.New("the text is not valid UTF-8; save the file as UTF-8")

// Options states what a file does not.
type Options struct {
	Columns [ColumnKindCount]ColumnOptions
	// Deadline applies to rows without one. If it is 0, they get that of their stream in the profile.
	Deadline time.Duration
	// Resolution is the interval to which the times were rounded, 0 for exact times, or nil to detect it.
	Resolution *time.Duration
	// TypeMap maps types of the trace to types of the profile, or to UnitFactorType.
	TypeMap map[string]string
}

// recording is the content of a file.
type recording struct {
	// requests is in the order of the file.
	requests []request
	columns  *columnSet
	// lacksDates is set if the times are times of day.
	lacksDates bool
	// hasRelativeTimes is set if they are numbers, but not Unix times.
	hasRelativeTimes bool
	hasFractions     [ColumnKindCount]bool
}

type request struct {
	// at counts from the first row, and is negative for an earlier request.
	at, deadline         time.Duration
	sizeBytes            int64
	stream, documentType string
	line                 int
}

type rowHandler func(line int, row *fields) error

// rowScanner reads one file format. It adds the line to the errors of handle.
type rowScanner interface {
	scanRows(input io.Reader, handle rowHandler) error
}

func readRecording(input io.Reader, streams streamIndex, options Options) (*recording, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder())), sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	columns := &columnSet{options: options.Columns}
	parser := &rowParser{columns: columns, streams: streams, defaultDeadline: options.Deadline, names: make(map[string]string)}
	var scanner rowScanner
	if jsonStart.Match(sample) {
		parser.numbers = numberParser{decimalMark: '.', isJSON: true}
		scanner, err = newJSONLinesScanner(sample, columns)
	} else {
		scanner, err = newCSVScanner(sample, columns)
	}
	if err != nil {
		return nil, err
	}
	// An error here may only mean that the sample ends inside a row; the second pass reports real ones.
	_ = scanner.scanRows(bytes.NewReader(sample), parser.observeRow)
	if err := scanner.scanRows(text, parser.addRow); err != nil {
		return nil, err
	}
	if len(parser.requests) < 2 {
		return nil, fmt.Errorf("found %d requests, expected at least 2", len(parser.requests))
	}
	return &recording{
		requests: parser.requests, columns: columns, hasFractions: parser.numbers.hasFractions,
		lacksDates: parser.times.lacksDates(), hasRelativeTimes: parser.times.isRelative(),
	}, nil
}

// hasInvalidBytes reports whether a decoder has replaced a part of text.
func hasInvalidBytes(text string) bool { return strings.ContainsRune(text, utf8.RuneError) }

// rowParser holds what the rows of one file have in common.
type rowParser struct {
	columns         *columnSet
	streams         streamIndex
	defaultDeadline time.Duration
	numbers         numberParser
	times           timeParser
	// names interns stream and type names, which would otherwise keep their rows in memory.
	names    map[string]string
	requests []request
}

func (p *rowParser) observeRow(_ int, row *fields) error {
	p.times.observe(row[ColumnTime])
	for _, kind := range []ColumnKind{ColumnTime, ColumnSize, ColumnDeadline} {
		p.numbers.observe(kind, row[kind])
	}
	return nil
}

func (p *rowParser) addRow(line int, row *fields) (err error) {
	for kind := range ColumnKindCount {
		if hasInvalidBytes(row[kind]) {
			return p.columns.describeError(row, kind, errNotUTF8)
		}
	}
	parsed := request{
		stream: p.internName(row[ColumnStream], defaultStream), documentType: p.internName(row[ColumnType], defaultType),
		sizeBytes: defaultSizeBytes, line: line,
	}
	if parsed.at, err = p.times.parse(row[ColumnTime], p.columns.byKind[ColumnTime].unit, &p.numbers); err != nil {
		return p.columns.describeError(row, ColumnTime, err)
	}
	if p.columns.has(ColumnSize) {
		size, err := p.parseQuantity(row, ColumnSize, 0, 1<<50)
		if err != nil {
			return err
		}
		parsed.sizeBytes = max(size, 1)
	}
	if parsed.deadline, err = p.parseDeadline(row, parsed.stream); err != nil {
		return err
	}
	p.requests = append(p.requests, parsed)
	return nil
}

func (p *rowParser) parseDeadline(row *fields, stream string) (time.Duration, error) {
	if row[ColumnDeadline] != "" {
		nanoseconds, err := p.parseQuantity(row, ColumnDeadline, float64(time.Millisecond), float64(24*time.Hour))
		return time.Duration(nanoseconds), err
	}
	if p.defaultDeadline > 0 {
		return p.defaultDeadline, nil
	}
	if deadline := p.streams[foldName(stream)].Deadline(); deadline > 0 {
		return deadline, nil
	}
	return 0, fmt.Errorf("neither the request nor stream %q has a deadline: fill a deadline_ms column, or pass --deadline", stream)
}

// parseQuantity returns a field in bytes or nanoseconds, which must lie between minimum and maximum.
func (p *rowParser) parseQuantity(row *fields, kind ColumnKind, minimum, maximum float64) (int64, error) {
	unit := cmp.Or(p.columns.byKind[kind].unit, 1)
	value, err := p.numbers.parse(kind, row[kind], unit == 1)
	if err == nil && !(value*unit >= minimum && value*unit <= maximum) {
		err = fmt.Errorf("expected a value between %g and %g", minimum/unit, maximum/unit)
	}
	if err != nil {
		return 0, p.columns.describeError(row, kind, err)
	}
	return int64(math.Round(value * unit)), nil
}

// foldName removes the differences of case and Unicode normalization.
func foldName(name string) string { return strings.ToLower(norm.NFKC.String(name)) }

// internName returns the first spelling of name, under foldName.
func (p *rowParser) internName(name, defaultName string) string {
	if name == "" {
		return defaultName
	}
	if _, found := p.names[name]; !found {
		name = strings.Clone(name)
		folded := foldName(name)
		if _, found := p.names[folded]; !found {
			p.names[folded] = name
		}
		p.names[name] = p.names[folded]
	}
	return p.names[name]
}
