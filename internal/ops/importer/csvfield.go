package importer

import (
	"bytes"
	"encoding/csv"
	"strings"
	"unicode"
)

// field is one value of a table, before anything is trimmed.
type field struct {
	text     string
	isQuoted bool
}

// restoreFields undoes what reader has changed in its last row: it drops the spaces before a field, and turns CRLF into LF.
// lines is the reader's input.
func restoreFields(reader *csv.Reader, row []string, lines [][]byte) []field {
	fields := make([]field, len(row))
	for index, value := range row {
		line, column := reader.FieldPos(index)
		before, rest := lines[line-1][:column-1], lines[line-1][column-1:]
		if !bytes.HasPrefix(rest, []byte(`"`)) {
			padding := before[len(bytes.TrimRightFunc(before, func(character rune) bool { return character != reader.Comma && unicode.IsSpace(character) })):]
			fields[index] = field{text: string(padding) + value}
			continue
		}
		valueLines := strings.Split(value, "\n")
		for offset := range len(valueLines) - 1 {
			if bytes.HasSuffix(lines[line-1+offset], []byte("\r")) {
				valueLines[offset] += "\r"
			}
		}
		fields[index] = field{strings.Join(valueLines, "\n"), true}
	}
	return fields
}

// selectValue decides whether the spaces around a field are content. isPadded means that the table's header has such spaces.
func (r *manifestReader) selectValue(column string, value field, isPadded bool) string {
	trimmed := strings.TrimSpace(value.text)
	switch {
	case trimmed == value.text:
	case column == "path" && (value.isQuoted || r.hasFile(value.text)):
		return value.text
	case column == "payload" && (value.isQuoted || !isPadded):
		return value.text
	case strings.HasPrefix(column, optionPrefix) && value.isQuoted:
		return value.text
	}
	return trimmed
}
