package trace

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxSpan bounds the distance of a row from the first. A larger one is a typing error or a mix of notations.
const maxSpan = 366 * day

var (
	// numericDate is a date that starts with either the day or the month.
	numericDate = regexp.MustCompile(`^(\d{1,2})([./-])(\d{1,2})[./-](\d{4}|\d{2})\b`)
	// scientificNumber captures the decimals and the exponent.
	scientificNumber = regexp.MustCompile(`^[+-]?\d+(?:[.,](\d*))?[eE]\+?(\d+)$`)
	// minutesAndSeconds is how a spreadsheet shows a time with fractions of a second.
	minutesAndSeconds = regexp.MustCompile(`^\d\d:\d\d[.,]\d+$`)
	dateLayouts       = []string{
		"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2006.1.2 ", "2 Jan 2006 ", "2 January 2006 ", "2-Jan-2006 ", "2-Jan-06 ",
		"Jan 2, 2006 ", "January 2, 2006 ", "Mon, 2 Jan 2006 ", "2/Jan/2006:", "",
	}
	clockLayouts = []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"}
)

// timeParser reads a column of instants, as numbers or as dates.
type timeParser struct {
	// isDayFirst and isMonthFirst record the dates that can be read in only one order.
	isDayFirst, isMonthFirst bool
	// ambiguousDate is the first date of unknown order. The order matters only once another follows.
	ambiguousDate string
	// layout is that of the previous row.
	layout string

	// originText is empty before the first row.
	originText string
	origin     time.Time
	// isNumeric and unit describe the first row, which all others must match.
	isNumeric bool
	unit      float64
}

func (p *timeParser) observe(text string) {
	if match := numericDate.FindStringSubmatch(text); match != nil {
		first, _ := strconv.Atoi(match[1])
		second, _ := strconv.Atoi(match[3])
		p.isDayFirst = p.isDayFirst || first > 12 || match[2] == "."
		p.isMonthFirst = p.isMonthFirst || second > 12
	}
}

// parse returns the time since the first row. unit is 0 if the column's name states none.
func (p *timeParser) parse(text string, unit float64, numbers *numberParser) (time.Duration, error) {
	var instant time.Time
	var err error
	isNumeric := !strings.Contains(text, ":")
	if isNumeric {
		instant, err = p.parseNumber(text, unit, numbers)
	} else {
		instant, err = p.parseDate(text)
	}
	if err != nil {
		return 0, err
	}
	if p.originText == "" {
		p.originText, p.origin, p.isNumeric = text, instant, isNumeric
	}
	if isNumeric != p.isNumeric || instant.Sub(p.origin).Abs() > maxSpan {
		return 0, fmt.Errorf("the time is in another notation than the first row's %.60q, or more than a year from it", p.originText)
	}
	return instant.Sub(p.origin), nil
}

// lacksDates reports whether the column holds times of day, which time.Parse puts in the year 0.
func (p *timeParser) lacksDates() bool { return p.origin.Year() == 0 }

// isRelative reports whether the column holds numbers that are not Unix times of this century.
func (p *timeParser) isRelative() bool { return p.isNumeric && !isUnixTime(float64(p.origin.Unix())) }

func (p *timeParser) parseNumber(text string, unit float64, numbers *numberParser) (time.Time, error) {
	value, err := numbers.parse(ColumnTime, text, false)
	if errors.Is(err, errNotNumber) {
		err = errors.New("expected a number, or a date with a time of day such as 2027-01-08T14:03:07.250Z")
	}
	if err != nil {
		return time.Time{}, err
	}
	if p.originText == "" {
		if p.unit = unit; unit == 0 {
			if p.unit, err = inferTimeUnit(value); err != nil {
				return time.Time{}, err
			}
		}
	}
	if math.Abs(value*p.unit) > math.MaxInt64/2 {
		return time.Time{}, errors.New("the time is out of range; state its unit with --time-unit")
	}
	if p.originText == "" && value*p.unit > float64(maxSpan) && hasLostSeconds(text, p.unit) {
		return time.Time{}, errors.New("the time has lost digits to rounding, as a spreadsheet does to long numbers; export the column as text or with all digits")
	}
	whole, fraction := math.Modf(value)
	return time.Unix(0, int64(whole)*int64(p.unit)+int64(math.Round(fraction*p.unit))), nil
}

// hasLostSeconds reports whether text is in scientific notation, with a last digit that is worth over a second.
func hasLostSeconds(text string, unit float64) bool {
	match := scientificNumber.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	exponent, _ := strconv.Atoi(match[2]) // the number has been parsed
	return math.Pow10(exponent-len(match[1]))*unit > float64(time.Second)
}

// inferTimeUnit takes a Unix time by its magnitude, and any other number as seconds; see checkUnits.
func inferTimeUnit(first float64) (float64, error) {
	const firstSerialDate, lastSerialDate = 36526, 55153 // the years 2000 to 2050
	if first >= firstSerialDate && first < lastSerialDate {
		return 0, errors.New("this may be a spreadsheet's serial date; format the column as a date and time, or pass --time-unit")
	}
	for _, unit := range []time.Duration{time.Millisecond, time.Microsecond, time.Nanosecond} {
		if isUnixTime(first * unit.Seconds()) {
			return float64(unit), nil
		}
	}
	return float64(time.Second), nil
}

func isUnixTime(seconds float64) bool {
	const year2000, year2100 = 946_684_800, 4_102_444_800
	return seconds >= year2000 && seconds < year2100
}

func (p *timeParser) parseDate(text string) (time.Time, error) {
	text, err := p.reorderDate(strings.ToUpper(text))
	if err != nil {
		return time.Time{}, err
	}
	if instant, err := time.Parse(p.layout, text); err == nil {
		return instant, nil
	}
	for _, date := range dateLayouts {
		for _, clock := range clockLayouts {
			for _, zone := range zoneLayouts {
				if instant, err := time.Parse(date+clock+zone, text); err == nil {
					p.layout = date + clock + zone
					return instant, nil
				}
			}
		}
	}
	if minutesAndSeconds.MatchString(text) {
		return time.Time{}, errors.New("the time has only minutes and seconds, as a spreadsheet rounds it; format the column as yyyy-mm-dd hh:mm:ss.000")
	}
	return time.Time{}, errors.New("expected a valid date with a time of day, such as 2027-01-08T14:03:07.250Z")
}

// reorderDate rewrites a leading numeric date as year, month and day.
func (p *timeParser) reorderDate(text string) (string, error) {
	match := numericDate.FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	dayOfMonth, month, year := match[1], match[3], match[4]
	if p.isDayFirst == p.isMonthFirst {
		if p.ambiguousDate == "" {
			p.ambiguousDate = match[0]
		}
		if match[0] != p.ambiguousDate {
			return "", errors.New("the date may start with either the day or the month; write dates as 2027-01-08")
		}
	} else if p.isMonthFirst {
		dayOfMonth, month = month, dayOfMonth
	}
	if len(year) == 2 {
		year = "20" + year
	}
	return year + "-" + month + "-" + dayOfMonth + strings.TrimPrefix(text[len(match[0]):], ","), nil
}
