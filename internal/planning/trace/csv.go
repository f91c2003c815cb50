package trace

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// maxHeaderLine bounds the title lines above the header.
const maxHeaderLine = 50

// csvScanner reads the rows below the header of a CSV file.
type csvScanner struct {
	columns    *columnSet
	separator  rune
	headerLine int
	// fieldCount includes the header's empty fields.
	fieldCount int
}

// newCSVScanner takes the first line of sample with a time column, under any separator, as the header.
func newCSVScanner(sample []byte, columns *columnSet) (*csvScanner, error) {
	lines := bytes.SplitN(sample, []byte("\n"), maxHeaderLine+1)
	if bytes.Count(sample, []byte("\r")) > 1 && len(lines) == 1 {
		return nil, errors.New("line 1: lines end in CR alone; save the file with LF or CRLF")
	}
	for index, line := range lines[:min(len(lines), maxHeaderLine)] {
		scanner := &csvScanner{columns: columns, headerLine: index + 1}
		var header []string
		for _, separator := range ",;\t|" {
			row, err := newCSVReader(bytes.NewReader(line), separator).Read()
			if err == nil && len(row) > scanner.fieldCount && scanner.isHeader(row) {
				scanner.separator, scanner.fieldCount, header = separator, len(row), trimFields(row)
			}
		}
		if header == nil {
			continue
		}
		if err := columns.assign(header); err != nil {
			return nil, fmt.Errorf("line %d: %w", scanner.headerLine, err)
		}
		return scanner, nil
	}
	if name := columns.options[ColumnTime].Name; name != "" {
		return nil, fmt.Errorf("line 1 is %.80q: found no header with the column %q of --time-column", lines[0], name)
	}
	return nil, fmt.Errorf("line 1 is %.80q: found no header with a time column, such as time,stream,size_bytes,type,deadline_ms; "+
		"name the column with --time-column", lines[0])
}

// isHeader tells a header from a title line such as "Date,2027-01-08".
func (s *csvScanner) isHeader(row []string) bool {
	hasTime := slices.ContainsFunc(row, func(field string) bool {
		_, found := s.columns.matchColumn(field, ColumnTime)
		return found
	})
	return hasTime && !slices.ContainsFunc(row, func(field string) bool {
		return strings.IndexFunc(strings.TrimSpace(field), unicode.IsDigit) == 0
	})
}

// scanRows skips blank rows, comments and repetitions of the header.
func (s *csvScanner) scanRows(input io.Reader, handle rowHandler) error {
	buffered := bufio.NewReader(input)
	for range s.headerLine {
		if _, err := buffered.ReadString('\n'); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	reader := newCSVReader(buffered, s.separator)
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", s.headerLine+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		if err := s.scanRow(s.headerLine+line, row, handle); err != nil {
			return fmt.Errorf("line %d: %w", s.headerLine+line, err)
		}
	}
}

func (s *csvScanner) scanRow(line int, row []string, handle rowHandler) error {
	trimmed := trimFields(row)
	if len(trimmed) == 0 || slices.Equal(trimmed, s.columns.header) {
		return nil
	}
	var selected fields
	for kind, column := range s.columns.byKind {
		if len(trimmed) > s.fieldCount || column.index >= len(row) {
			return fmt.Errorf("the row has %d fields, but the header has %d", len(row), s.fieldCount)
		} else if column.name != "" {
			selected[kind] = row[column.index]
		}
	}
	return handle(line, &selected)
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return reader
}

// trimFields removes the space around each field in place, and returns the row
// without the empty fields at its end. It returns nothing for a comment.
func trimFields(row []string) []string {
	for i := range row {
		row[i] = strings.TrimSpace(strings.TrimPrefix(row[i], byteOrderMark))
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	if len(row) == 1 && strings.HasPrefix(row[0], "#") {
		return nil
	}
	return row
}
