package trace

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	// ambiguousNumber is either a fraction or a number with one group of thousands.
	ambiguousNumber = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	// numberWithMark matches the numbers whose decimal mark is the key.
	numberWithMark = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[+-]?(\d*(\.\d*)?([eE][+-]?\d+)?|[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d*)?)$`),
		',': regexp.MustCompile(`^[+-]?(\d*(,\d*)?([eE][+-]?\d+)?|[1-9]\d{0,2}(\.\d{3})+(,\d*)?)$`),
	}
	groupSpaces = strings.NewReplacer(" ", "", "\u00a0", "", "\u202f", "", "'", "", "’", "")
	toGoSyntax  = map[byte]*strings.Replacer{'.': strings.NewReplacer(",", ""), ',': strings.NewReplacer(".", "", ",", ".")}

	errNotNumber = errors.New("expected a number")
)

// numberParser reads numbers with either decimal mark.
type numberParser struct {
	// decimalMark is the one that the file's unambiguous numbers use, or 0.
	decimalMark byte
	// hasDecimals marks the columns with such a number. Columns are formatted one
	// by one, so 2.000 is not taken as 2 on the evidence of another.
	hasDecimals [ColumnKindCount]bool
	// hasFractions marks the columns with a value that is not whole.
	hasFractions [ColumnKindCount]bool
	// isJSON is set for a format without thousands separators.
	isJSON bool
}

// findDecimalMark returns the only mark under which text is a number, or 0.
func findDecimalMark(text string) byte {
	switch isPoint, isComma := numberWithMark['.'].MatchString(text), numberWithMark[','].MatchString(text); {
	case isPoint == isComma:
		return 0
	case isPoint:
		return '.'
	default:
		return ','
	}
}

func (p *numberParser) observe(kind ColumnKind, text string) {
	if !p.hasDecimals[kind] && strings.ContainsAny(text, ".,") {
		mark := findDecimalMark(groupSpaces.Replace(text))
		p.decimalMark, p.hasDecimals[kind] = cmp.Or(p.decimalMark, mark), mark != 0
	}
}

// parse reads a number of a column. In a column of whole units, 1,234 can only be 1234.
func (p *numberParser) parse(kind ColumnKind, text string, isWhole bool) (float64, error) {
	text = groupSpaces.Replace(text)
	mark := p.decimalMark
	switch {
	case !strings.ContainsAny(text, ".,") || (p.isJSON && !strings.Contains(text, ",")):
		mark = '.'
	case !ambiguousNumber.MatchString(text):
		if mark = findDecimalMark(text); mark == 0 {
			return 0, errNotNumber
		}
	case isWhole && (!p.hasDecimals[kind] || !strings.HasSuffix(text, "000")):
		text, mark = strings.Map(dropMarks, text), '.'
	case mark == 0 || (strings.IndexByte(text, mark) >= 0 && !p.hasDecimals[kind]):
		return 0, errors.New("the mark may separate either decimals or thousands; write the column without thousands separators, or with 4 decimals")
	}
	value, err := strconv.ParseFloat(toGoSyntax[mark].Replace(text), 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return 0, errNotNumber
	}
	p.hasFractions[kind] = p.hasFractions[kind] || value != math.Trunc(value)
	return value, nil
}

func dropMarks(r rune) rune {
	if r == '.' || r == ',' {
		return -1
	}
	return r
}
