package trace

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// ColumnKind is the meaning of a column.
type ColumnKind int

// The kinds of columns.
const (
	ColumnTime ColumnKind = iota
	ColumnStream
	ColumnSize
	ColumnType
	ColumnDeadline
	ColumnKindCount
)

var timeUnits = map[string]float64{
	"ns": 1, "us": float64(time.Microsecond), "µs": float64(time.Microsecond), "ms": float64(time.Millisecond),
	"s": float64(time.Second), "sec": float64(time.Second), "seconds": float64(time.Second),
}

var sizeUnits = map[string]float64{"b": 1, "bytes": 1, "kb": 1e3, "kib": 1 << 10, "mb": 1e6, "mib": 1 << 20, "gb": 1e9, "gib": 1 << 30}

// wordBoundary matches the end of one word and the start of the next in camel case, but not inside "KiB".
var wordBoundary = regexp.MustCompile(`(\p{Ll}{2})(\p{Lu})`)

// NoColumn is the ColumnOptions.Name that selects no column.
const NoColumn = "none"

// columnSpellings lists the names of each kind of column, without case and
// punctuation, and the units that may follow a name. The first name is the kind's own.
var columnSpellings = [ColumnKindCount]struct {
	names []string
	units map[string]float64
}{
	ColumnTime: {
		[]string{"time", "timestamp", "timestamputc", "t", "ts", "at", "date", "datetime", "arrival", "arrivaltime", "arrivedat", "createdat", "receivedat", "submittedat"},
		timeUnits,
	},
	ColumnStream:   {names: []string{"stream", "team", "tenant"}},
	ColumnSize:     {[]string{"size", "filesize", "documentsize", "bytes"}, sizeUnits},
	ColumnType:     {names: []string{"type", "doctype", "documenttype", "filetype"}},
	ColumnDeadline: {[]string{"deadline", "slo"}, timeUnits},
}

// String returns the kind's name, which starts the names of its flags.
func (k ColumnKind) String() string { return columnSpellings[k].names[0] }

// ListUnits returns the units that a column of this kind may have.
func (k ColumnKind) ListUnits() []string {
	units := columnSpellings[k].units
	return slices.SortedFunc(maps.Keys(units), func(a, b string) int { return cmp.Or(cmp.Compare(units[a], units[b]), cmp.Compare(a, b)) })
}

// ColumnOptions overrides what the header implies for one kind of column.
type ColumnOptions struct {
	// Name selects the column. If it is empty, the usual names do.
	Name string
	// Unit is one of ColumnKind.ListUnits. If it is empty, the column's name states the unit.
	Unit string
}

type column struct {
	// name is empty if the file lacks the column.
	name  string
	index int
	// unit is the bytes or nanoseconds of the value 1, or 0 if it is not stated.
	unit float64
}

// columnSet locates the columns of a file.
type columnSet struct {
	options [ColumnKindCount]ColumnOptions
	header  []string
	byKind  [ColumnKindCount]column
}

func isSeparator(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

func splitWords(name string) []string {
	return strings.FieldsFunc(strings.ToLower(wordBoundary.ReplaceAllString(name, "$1 $2")), isSeparator)
}

func normalizeName(name string) string { return strings.Join(splitWords(name), "") }

// matchColumn reports whether name selects a column of the given kind, and the unit that it states.
func (c *columnSet) matchColumn(name string, kind ColumnKind) (unit float64, found bool) {
	spelling, normalized := columnSpellings[kind], normalizeName(name)
	if words := splitWords(name); len(words) > 0 {
		unit = spelling.units[words[len(words)-1]]
	}
	if selected := c.options[kind].Name; selected != "" {
		return unit, normalized == normalizeName(selected) && (normalized != "" || name == selected)
	}
	if slices.ContainsFunc(c.options[:], func(other ColumnOptions) bool { return other.Name != "" && normalizeName(other.Name) == normalized }) {
		return 0, false
	}
	if slices.Contains(spelling.names, normalized) {
		return unit, true
	}
	for _, known := range spelling.names {
		if suffix, ok := strings.CutPrefix(normalized, known); ok && spelling.units[suffix] > 0 {
			return spelling.units[suffix], true
		}
	}
	return 0, false
}

// isUsed reports whether name selects a column of any kind.
func (c *columnSet) isUsed(name string) bool {
	for kind := range ColumnKindCount {
		if _, found := c.matchColumn(name, kind); found {
			return true
		}
	}
	return false
}

// assign finds the column of each kind in header.
func (c *columnSet) assign(header []string) error {
	c.header = header
	if index := slices.IndexFunc(header, hasInvalidBytes); index >= 0 {
		return fmt.Errorf("column %q: %w", header[index], errNotUTF8)
	}
	for kind := range ColumnKindCount {
		for index, name := range header {
			unit, found := c.matchColumn(name, kind)
			if found && c.has(kind) {
				return fmt.Errorf("columns %q and %q have the same meaning; merge them, or select one with --%s-column", c.byKind[kind].name, name, kind)
			} else if found {
				c.byKind[kind] = column{name, index, unit}
			}
		}
		if err := c.applyOptions(kind); err != nil {
			return err
		}
	}
	return nil
}

func (c *columnSet) applyOptions(kind ColumnKind) error {
	options, found := c.options[kind], &c.byKind[kind]
	switch {
	case !c.has(kind) && options.Name == NoColumn && kind != ColumnTime:
	case !c.has(kind) && (options != ColumnOptions{} || kind == ColumnTime):
		return fmt.Errorf("found no column %q among %.40q; name the %s column with --%[3]s-column", cmp.Or(options.Name, kind.String()), c.header, kind)
	case options.Unit != "":
		if found.unit = columnSpellings[kind].units[strings.ToLower(options.Unit)]; found.unit == 0 {
			return fmt.Errorf("--%s-unit is %q, expected one of %s", kind, options.Unit, strings.Join(kind.ListUnits(), ", "))
		}
	case kind == ColumnDeadline && c.has(kind) && found.unit == 0:
		return fmt.Errorf("column %q states no unit; name it deadline_ms or deadline_s, or pass --deadline-unit", found.name)
	}
	return nil
}

// listIgnored returns the header's names that have no meaning here.
func (c *columnSet) listIgnored() []string {
	return slices.DeleteFunc(slices.Clone(c.header), func(name string) bool { return name == "" || c.isUsed(name) })
}

// describe names the column of each kind, and the ignored ones.
func (c *columnSet) describe() string {
	var parts []string
	for kind := range ColumnKindCount {
		if c.has(kind) {
			parts = append(parts, fmt.Sprintf("%s from %q", kind, c.byKind[kind].name))
		}
	}
	description := "Read " + strings.Join(parts, ", ") + "."
	if ignored := c.listIgnored(); len(ignored) > 0 {
		description += fmt.Sprintf(" Ignored columns: %q.", ignored)
	}
	return description
}

func (c *columnSet) has(kind ColumnKind) bool { return c.byKind[kind].name != "" }

// fields holds a row's trimmed value of each kind, or "".
type fields [ColumnKindCount]string

func (c *columnSet) describeError(row *fields, kind ColumnKind, err error) error {
	return fmt.Errorf("column %q, value %.60q: %w", c.byKind[kind].name, row[kind], err)
}
