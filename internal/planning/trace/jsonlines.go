package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// jsonStart matches the start of an object, or of an array of objects.
var jsonStart = regexp.MustCompile(`^\s*(\[\s*)?\{`)

// jsonLinesScanner reads one JSON object per line. The keys of nested objects are joined with dots.
type jsonLinesScanner struct {
	columns *columnSet
	// isKnown holds the keys of the sample, and the later ones that select no column.
	isKnown map[string]bool
}

// newJSONLinesScanner takes the keys of all objects in sample as the header.
func newJSONLinesScanner(sample []byte, columns *columnSet) (*jsonLinesScanner, error) {
	scanner := &jsonLinesScanner{columns: columns, isKnown: map[string]bool{}}
	err := scanObjects(bytes.NewReader(sample), func(_ int, values map[string]string) error {
		for key := range values {
			scanner.isKnown[key] = true
		}
		return nil
	})
	// After the first object, an error may only mean that the sample ends inside a line.
	if len(scanner.isKnown) == 0 && err != nil {
		return nil, err
	}
	return scanner, columns.assign(slices.Sorted(maps.Keys(scanner.isKnown)))
}

func (s *jsonLinesScanner) scanRows(input io.Reader, handle rowHandler) error {
	return scanObjects(input, func(line int, values map[string]string) error {
		for key := range values {
			if !s.isKnown[key] && s.columns.isUsed(key) {
				return fmt.Errorf("key %q occurs in no line of the file's first MiB; add it to the first line", key)
			}
			s.isKnown[key] = true
		}
		var selected fields
		for kind, column := range s.columns.byKind {
			if column.name != "" {
				selected[kind] = values[column.name]
			}
		}
		return handle(line, &selected)
	})
}

// scanObjects calls handle with the values of each line that is not blank, as text.
func scanObjects(input io.Reader, handle func(line int, values map[string]string) error) error {
	lines, values := bufio.NewScanner(input), map[string]string{}
	lines.Buffer(nil, sampleBytes)
	line := 1
	for ; lines.Scan(); line++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte(byteOrderMark)))
		if len(text) == 0 {
			continue
		}
		clear(values)
		if err := flattenObject(text, "", values); err != nil {
			return fmt.Errorf("line %d: expected one JSON object per line, as `jq -c` writes them: %w", line, err)
		}
		if err := handle(line, values); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: expected one JSON object per line, of at most %d bytes", line, sampleBytes)
	}
	return lines.Err()
}

// flattenObject adds the members of a JSON object to values. A null becomes "".
func flattenObject(text []byte, prefix string, values map[string]string) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return err
	}
	for key, member := range members {
		var value string
		switch member[0] {
		case '{':
			if err := flattenObject(member, prefix+key+".", values); err != nil {
				return err
			}
			continue
		case '"', 'n':
			if err := json.Unmarshal(member, &value); err != nil {
				return err
			}
		default:
			value = string(member)
		}
		values[prefix+key] = strings.TrimSpace(value)
	}
	return nil
}
