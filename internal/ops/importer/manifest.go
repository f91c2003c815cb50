package importer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/jsontext"
)

const (
	// maxHeaderLine bounds the title lines above the header of a CSV file.
	maxHeaderLine = 50
	optionPrefix  = "option."
	// byteOrderMark also starts a line where files were concatenated.
	byteOrderMark = "\uFEFF"
)

var (
	jsonStartPattern = regexp.MustCompile(`^\s*(\[\s*)?\{\s*"`)
	// exponentPattern is how a spreadsheet saves a long number, without its last digits.
	exponentPattern = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)
	// columnsByName has the spellings of each column, in lower case and without separators.
	columnsByName = map[string]string{
		"path": "path", "file": "path", "filename": "path", "filepath": "path", "payload": "payload",
		"key": "key", "type": "type", "sizebytes": "size_bytes", "partcount": "part_count",
	}
)

// manifestReader collects the rows of one manifest.
type manifestReader struct {
	listing   Listing
	keyPrefix string
	hasFile   func(path string) bool
	// lines has the line of each document.
	lines          []int
	indexesByKey   map[string]int
	repeatedCount  int
	ignoredColumns map[string]bool
}

// ParseManifest reads JSON Lines, a JSON array, CSV with a header, or one path per line. fileName decides only whether
// a missing header is an error. An error names its line, and leaves no documents. hasFile settles what the text
// leaves open: whether a line is a header or a path, and whether the spaces around a path belong to it.
func ParseManifest(fileName string, content []byte, keyPrefix string, hasFile func(path string) bool) (*Listing, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(text, []byte("\n")) { // as in Excel's "CSV (Macintosh)"
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	text = bytes.ReplaceAll(text, []byte("\n"+byteOrderMark), []byte("\n"))
	if err := checkText(text); err != nil {
		return nil, err
	}
	r := &manifestReader{keyPrefix: keyPrefix, hasFile: hasFile, indexesByKey: map[string]int{}, ignoredColumns: map[string]bool{}}
	switch extension := strings.ToLower(filepath.Ext(fileName)); {
	case jsonStartPattern.Match(text) || strings.Contains(extension, "json"):
		err = r.readJSON(text)
	default:
		err = r.readTable(text, extension == ".csv" || extension == ".tsv")
	}
	if err != nil {
		return nil, err
	}
	if len(r.ignoredColumns) > 0 {
		r.addNote("Ignored the columns %q. The known ones are path, payload, key, type, size_bytes, part_count and option.NAME.", slices.Sorted(maps.Keys(r.ignoredColumns)))
	}
	if r.repeatedCount > 0 {
		r.addNote("Left out %d rows that repeat an earlier row.", r.repeatedCount)
	}
	return &r.listing, nil
}

func checkText(text []byte) error {
	if bytes.HasPrefix(text, []byte("PK\x03\x04")) || bytes.HasPrefix(text, []byte("\xd0\xcf\x11\xe0")) || bytes.HasPrefix(text, []byte("\x1f\x8b")) {
		return errors.New("the file is a workbook or an archive; extract it, or save it as CSV")
	}
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		switch {
		case bytes.IndexByte(line, 0) >= 0:
			return fmt.Errorf("line %d has a NUL character, as UTF-16 without a byte order mark has; save the file as UTF-8", lineNumber)
		case !utf8.Valid(line):
			return fmt.Errorf("line %d is not valid UTF-8; save the file as UTF-8", lineNumber)
		case bytes.IndexByte(bytes.TrimRight(line, "\r\n"), '\r') >= 0:
			return fmt.Errorf("line %d has a CR that no LF follows; save the file with LF or CRLF", lineNumber)
		}
	}
	return nil
}

func (r *manifestReader) addNote(format string, values ...any) {
	r.listing.Notes = append(r.listing.Notes, fmt.Sprintf(format, values...))
}

// readJSON reads objects in sequence, or in one array.
func (r *manifestReader) readJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	isArray := bytes.HasPrefix(bytes.TrimSpace(text), []byte("["))
	if isArray {
		_, _ = decoder.Token() // the bracket
	}
	line, countedBytes := 1, 0
	advanceLine := func() int {
		end := len(text) - len(bytes.TrimLeft(text[decoder.InputOffset():], ", \t\r\n"))
		line, countedBytes = line+bytes.Count(text[countedBytes:end], []byte("\n")), end
		return line
	}
	for decoder.More() {
		advanceLine()
		var object map[string]any
		startOffset := decoder.InputOffset()
		err := decoder.Decode(&object)
		if err == nil {
			err = r.addObject(line, object, jsontext.HasUnpairedSurrogate(text[startOffset:decoder.InputOffset()]))
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	if rest := string(bytes.TrimSpace(text[decoder.InputOffset():])); isArray && rest != "]" || !isArray && rest != "" {
		return fmt.Errorf("line %d: the JSON is truncated or has trailing text", advanceLine())
	}
	return nil
}

func (r *manifestReader) addObject(line int, object map[string]any, hasUnpairedSurrogate bool) error {
	if options, isObject := object["options"].(map[string]any); isObject {
		delete(object, "options")
		for name, value := range options {
			object[optionPrefix+name] = value
		}
	}
	fields := map[string]string{}
	for name, value := range object {
		column := findColumn(name)
		_, isRepeated := fields[column]
		switch kind := reflect.ValueOf(value).Kind(); {
		case column == "":
			r.ignoredColumns[name] = true
		case value == nil:
		case isRepeated:
			return fmt.Errorf("two fields give the %s", column)
		case kind == reflect.Map || kind == reflect.Slice:
			return fmt.Errorf("%s is an object or an array; expected a string", name)
		case hasUnpairedSurrogate && strings.ContainsRune(name+fmt.Sprint(value), utf8.RuneError):
			return fmt.Errorf(`%s has an unpaired surrogate, such as \udcfc for a byte of a name in Latin-1; convert it to UTF-8`, name)
		default:
			fields[column] = fmt.Sprint(value)
		}
	}
	return r.addRow(line, fields)
}

// findColumn returns "" for an unknown name.
func findColumn(name string) string {
	name = strings.TrimSpace(name)
	if prefix, option, _ := strings.Cut(name, "."); option != "" && (strings.EqualFold(prefix, "option") || strings.EqualFold(prefix, "options")) {
		return optionPrefix + option
	}
	return columnsByName[strings.Map(func(character rune) rune {
		if strings.ContainsRune(" _-\u00a0", character) {
			return -1
		}
		return character
	}, strings.ToLower(name))]
}

// readTable takes the first line with a column path or payload, under any separator, as the header.
func (r *manifestReader) readTable(text []byte, needsHeader bool) error {
	lines := bytes.SplitN(text, []byte("\n"), maxHeaderLine+1)
	offset, titleCount := 0, 0
	for index, line := range lines[:min(len(lines), maxHeaderLine)] {
		header, separator := parseHeader(line)
		if len(header) > 0 && !r.hasFile(string(bytes.TrimSpace(line))) && (needsHeader || isUnambiguousHeader(header, separator, titleCount, lines[index+1:])) {
			if titleCount > 0 {
				r.addNote("Left out %d lines above the header, which is line %d.", titleCount, index+1)
			}
			return r.readCSV(text[offset:], separator, index)
		}
		if offset += len(line) + 1; len(bytes.Trim(line, " \t\r,;")) > 0 {
			titleCount++
		}
	}
	if needsHeader {
		return fmt.Errorf("line 1 is %.80q: found no header with the column path or payload, such as path,key,type", lines[0])
	}
	return r.readList(text)
}

// isUnambiguousHeader is for a file that may be a list of paths, in which "file" or "File, scanned.pdf" can be a name.
func isUnambiguousHeader(header []string, separator rune, titleCount int, laterLines [][]byte) bool {
	knownColumns := slices.DeleteFunc(slices.Clone(header), func(name string) bool { return findColumn(name) == "" })
	if len(knownColumns) > 1 {
		return true
	}
	firstRow, _ := newCSVReader(bytes.Join(laterLines, []byte("\n")), separator).Read()
	return len(header) == 1 && titleCount == 0 || len(header) > 1 && len(firstRow) == len(header)
}

// parseHeader returns no fields unless line is a header. A single column has a separator that occurs in no path.
func parseHeader(line []byte) (header []string, separator rune) {
	for _, candidate := range "\x1f,;\t|" {
		row, err := newCSVReader(line, candidate).Read()
		namesContent := slices.ContainsFunc(row, func(name string) bool { return findColumn(name) == "path" || findColumn(name) == "payload" })
		if err == nil && namesContent && len(row) > len(header) {
			header, separator = row, candidate
		}
	}
	return header, separator
}

func newCSVReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// readCSV skips empty rows and repetitions of the header, which follows skippedLineCount lines.
func (r *manifestReader) readCSV(text []byte, separator rune, skippedLineCount int) error {
	reader, lines := newCSVReader(text, separator), bytes.Split(text, []byte("\n"))
	var header, columns []string
	isPadded := false
	for {
		row, err := reader.Read()
		if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return fmt.Errorf("line %d: %w", skippedLineCount+parseError.StartLine, parseError.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
		line, _ := reader.FieldPos(0)
		line += skippedLineCount
		values := restoreFields(reader, row, lines)
		for index := range row {
			row[index] = strings.TrimSpace(row[index])
		}
		switch {
		case header == nil:
			header = row
			isPadded = slices.ContainsFunc(values, func(value field) bool { return value.text != strings.TrimSpace(value.text) })
			columns, err = r.assignColumns(header)
		case strings.Join(row, "") == "":
		case slices.Equal(row, header):
			r.repeatedCount++
		case strings.Join(row[min(len(header), len(row)):], "") != "" || strings.Join(columns[min(len(row), len(columns)):], "") != "":
			err = fmt.Errorf("the row has %d fields, but the header has %d", len(row), len(header))
		default:
			fields := map[string]string{}
			for index, column := range columns {
				if column != "" && row[index] != "" {
					fields[column] = r.selectValue(column, values[index], isPadded)
				}
			}
			err = r.addRow(line, fields)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (r *manifestReader) assignColumns(header []string) (columns []string, _ error) {
	for _, name := range header {
		column := findColumn(name)
		if other := slices.Index(columns, column); column != "" && other >= 0 {
			return nil, fmt.Errorf("the columns %q and %q both give the %s; rename one", header[other], name, column)
		}
		if columns = append(columns, column); column == "" && name != "" {
			r.ignoredColumns[name] = true
		}
	}
	return columns, nil
}

// readList also takes the quotes that Windows puts around a copied path.
func (r *manifestReader) readList(text []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		path := r.selectValue("path", field{text: string(bytes.TrimRight(line, "\r\n"))}, false)
		if len(path) > 2 && strings.Count(path, `"`) == 2 && path[0] == '"' && path[len(path)-1] == '"' {
			path = path[1 : len(path)-1]
		}
		if path == "" {
			continue
		}
		if err := r.addRow(lineNumber, map[string]string{"path": path}); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return nil
}

func (r *manifestReader) addRow(line int, fields map[string]string) error {
	document, err := convertRow(fields, r.keyPrefix)
	index, isRepeated := r.indexesByKey[document.Key]
	switch {
	case err != nil:
		return err
	case isRepeated && !reflect.DeepEqual(document, r.listing.Documents[index]):
		return fmt.Errorf("the key %q is that of line %d, which has other values; give each document its own key", document.Key, r.lines[index])
	case isRepeated:
		r.repeatedCount++
	case len(r.lines) == MaxDocumentCount:
		return errTooManyDocuments
	default:
		r.indexesByKey[document.Key] = len(r.lines)
		r.listing.Documents, r.lines = append(r.listing.Documents, document), append(r.lines, line)
	}
	return nil
}

func convertRow(fields map[string]string, keyPrefix string) (Document, error) {
	document := Document{Path: fields["path"], Payload: fields["payload"], Type: fields["type"]}
	switch {
	case (document.Path == "") == (document.Payload == ""):
		return document, errors.New("expected either a path or a payload")
	case strings.Contains(document.Path, "://"):
		return document, fmt.Errorf("the path %.80q is a URL; to submit the URL itself, put it in a column named payload", document.Path)
	case exponentPattern.MatchString(fields["key"]):
		return document, fmt.Errorf("the key %q is a number that a spreadsheet has rounded; format the column as text", fields["key"])
	case document.Path != "" && !slices.Contains(strings.Split(document.Path, "/"), ".."): // ".." may follow a link
		document.Path = filepath.Clean(document.Path)
	}
	if document.Key = deriveDocumentKey(keyPrefix, document); fields["key"] != "" {
		document.Key = keyPrefix + fields["key"]
	}
	for column, value := range fields {
		if name, isOption := strings.CutPrefix(column, optionPrefix); isOption {
			if document.Options == nil {
				document.Options = map[string]string{}
			}
			document.Options[name] = value
		}
	}
	sizeBytes, sizeError := parseCount(fields, "size_bytes", 1<<40)
	partCount, partError := parseCount(fields, "part_count", pb.MaxPartCount)
	document.SizeBytes, document.PartCount = int64(sizeBytes), uint32(partCount)
	if cause := pb.CheckRequestLimits("stream", document.Key, document.Type, 0); cause != nil {
		return document, errors.New(cause.Message)
	}
	return document, cmp.Or(sizeError, partError, pb.CheckOptions(pb.NewOptions(document.Options)))
}

// parseCount accepts the ".0" of data frames. "1.000" is refused, since it may mean a thousand.
func parseCount(fields map[string]string, column string, limit uint64) (uint64, error) {
	text := strings.TrimSuffix(cmp.Or(fields[column], "0"), ".0")
	if exponentPattern.MatchString(text) {
		value, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64) // the pattern admits only numbers
		text = strconv.FormatFloat(value, 'f', -1, 64)
	}
	count, err := strconv.ParseUint(text, 10, 64)
	if err != nil || count > limit {
		return 0, fmt.Errorf("%s is %.40q; expected a whole number of at most %d, without separators or a unit", column, fields[column], limit)
	}
	return count, nil
}
