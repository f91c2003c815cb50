package timeline

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseWindow returns the period of length duration that a person means by text,
// cut off at now. A time without seconds starts the period, as "14:03" means
// that minute; any other time is its middle, and "now" its end. A time of day
// is the most recent one in now's location.
func ParseWindow(text string, duration time.Duration, now time.Time) (from, to time.Time, err error) {
	text = strings.ToUpper(strings.TrimSpace(text))
	if text == "NOW" {
		return now.Add(-duration), now, nil
	}
	at, hasSeconds, isValid := parseTime(text, now)
	switch {
	case !isValid:
		return from, to, fmt.Errorf("cannot read the time %q; expected now, 14:03, 14:03:20, 2027-01-08 14:03, RFC 3339, Unix seconds, or an age such as 10m", text)
	case at.After(now):
		return from, to, fmt.Errorf("%s is in the future", at.Format(time.RFC3339))
	case hasSeconds:
		at = at.Add(-duration / 2)
	}
	if to = at.Add(duration); to.After(now) {
		to = now
	}
	return at, to, nil
}

func parseTime(text string, now time.Time) (at time.Time, hasSeconds, isValid bool) {
	if unixSecond, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(unixSecond, 0), true, true
	}
	if age, err := time.ParseDuration(strings.TrimSuffix(strings.ToLower(text), " ago")); err == nil {
		return now.Add(-age.Abs()), true, true
	}
	for _, date := range []string{"", "2006-01-02T", "2006-01-02 "} {
		for _, clock := range []string{"15:04", "15:04:05"} {
			for _, zone := range []string{"", "Z07:00"} {
				at, err := time.ParseInLocation(date+clock+zone, text, now.Location())
				if err != nil {
					continue
				}
				if date == "" {
					at = findLatestTimeOfDay(at, now)
				}
				return at, clock != "15:04", true
			}
		}
	}
	return at, false, false
}

func findLatestTimeOfDay(clock, now time.Time) time.Time {
	year, month, day := now.In(clock.Location()).Date()
	at := time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), 0, clock.Location())
	if at.After(now) {
		return at.AddDate(0, 0, -1)
	}
	return at
}
