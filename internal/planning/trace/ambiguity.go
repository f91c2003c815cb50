package trace

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/vireo/internal/planning/workload"
)

// minPlausibleBytes is the median below which sizes without a unit are as likely to be kilobytes or pages.
const minPlausibleBytes = 4 << 10

var (
	// candidateWords lists, by kind, the words that suggest it in a column's name.
	candidateWords = [ColumnKindCount][]string{
		ColumnTime:     {"time", "at", "timestamp", "ts", "date", "datetime", "start", "started", "arrival", "local", "iso8601", "utc", "epoch"},
		ColumnStream:   {"stream", "team", "tenant"},
		ColumnSize:     {"size", "filesize", "bytes", "length", "len", "kb", "kib", "mb", "mib"},
		ColumnType:     {"type", "mime", "mimetype", "contenttype", "format", "extension", "ext"},
		ColumnDeadline: {"deadline", "slo", "sla", "timeout", "budget", "due"},
	}
	// dateWords mark the column that completes times of day.
	dateWords = []string{"date", "day"}
	// responseWords mark a column that describes the response, whatever its other words.
	responseWords = []string{"response", "resp", "result", "output", "out"}
	// accessLogWords mark the log of an HTTP server, whose plain "size" or "bytes" is that of the response.
	accessLogWords = []string{"method", "verb", "referer", "referrer", "agent", "useragent", "remote", "http"}
	// sharedWords do so too, except beside size_bytes, since a table of documents has them as well.
	sharedWords = []string{"status", "uri", "url"}
)

func containsWord(name string, words []string) bool {
	return slices.ContainsFunc(splitWords(name), func(word string) bool { return slices.Contains(words, word) })
}

// listCandidates returns the ignored columns whose names suggest kind.
func (c *columnSet) listCandidates(kind ColumnKind) []string {
	return slices.DeleteFunc(c.listIgnored(), func(name string) bool {
		return !containsWord(name, candidateWords[kind]) || containsWord(name, responseWords)
	})
}

// checkColumnChoices returns an error if the header leaves open which column has a meaning that can change the fleet.
func (r *Replay) checkColumnChoices(profile *workload.Profile) error {
	// A date or a Unix time is an instant, and matchTypes checks the values of a type column.
	isChecked := [ColumnKindCount]bool{
		ColumnTime:     r.hasRelativeTimes,
		ColumnStream:   !r.columns.has(ColumnStream),
		ColumnSize:     true,
		ColumnType:     !r.columns.has(ColumnType) && profile.DependsOnType(),
		ColumnDeadline: !r.columns.has(ColumnDeadline),
	}
	for kind := range ColumnKindCount {
		candidates := r.columns.listCandidates(kind)
		switch {
		case !isChecked[kind] || r.columns.options[kind].Name != "" || len(candidates) == 0:
		case r.columns.has(kind):
			return fmt.Errorf("the request's %s may be in column %q or in %.40q; select one with --%[1]s-column", kind, r.columns.byKind[kind].name, candidates)
		default:
			return fmt.Errorf("the request's %s may be in %.40q; select the column with --%[1]s-column, or pass --%[1]s-column %[3]s", kind, candidates, NoColumn)
		}
	}
	return cmp.Or(r.checkSeparateDate(), r.checkResponseSize())
}

// checkSeparateDate refuses times of day whose dates are in an ignored column, since all days would be laid over each other.
func (r *Replay) checkSeparateDate() error {
	ignored := r.columns.listIgnored()
	if index := slices.IndexFunc(ignored, func(name string) bool { return containsWord(name, dateWords) }); r.lacksDates && index >= 0 {
		return fmt.Errorf("column %q has times of day, and %q may have their dates; merge them into one column, or delete the dates if all are the same",
			r.columns.byKind[ColumnTime].name, ignored[index])
	}
	return nil
}

// checkResponseSize refuses a size column of an access log, unless its name or a flag says that it is the document's.
func (r *Replay) checkResponseSize() error {
	name, ignored := r.columns.byKind[ColumnSize].name, r.columns.listIgnored()
	index := slices.IndexFunc(ignored, func(other string) bool {
		return containsWord(other, accessLogWords) || (containsWord(other, sharedWords) && normalizeName(name) != "sizebytes")
	})
	isUnqualified := strings.HasPrefix(normalizeName(name), "size") || strings.HasPrefix(normalizeName(name), "bytes")
	if index >= 0 && isUnqualified && r.columns.options[ColumnSize].Name == "" {
		return fmt.Errorf("column %q suggests an access log, in which %q is usually the size of the response; "+
			"name the column with the document's size with --size-column", ignored[index], name)
	}
	return nil
}

// checkUnits accepts seconds and bytes for a column without a unit only if its values suggest them, and then with a warning.
func (r *Replay) checkUnits() error {
	if column := r.columns.byKind[ColumnTime]; r.hasRelativeTimes && column.unit == 0 {
		if !r.hasFractions[ColumnTime] {
			return fmt.Errorf("column %q has whole numbers that are not Unix times, and states no unit; pass --time-unit", column.name)
		}
		r.addWarning("Column %q states no unit, and is read as seconds. State it with --time-unit.", column.name)
	}
	if column := r.columns.byKind[ColumnSize]; r.columns.has(ColumnSize) && column.unit == 0 {
		smallCount := 0
		for index := range r.requests {
			if r.requests[index].sizeBytes < minPlausibleBytes {
				smallCount++
			}
		}
		if r.hasFractions[ColumnSize] || 2*smallCount > len(r.requests) {
			return fmt.Errorf("column %q states no unit, and has fractions or a median below %d, so it may not be in bytes; pass --size-unit",
				column.name, minPlausibleBytes)
		}
		r.addWarning("Column %q states no unit, and is read as bytes. State it with --size-unit.", column.name)
	}
	return nil
}
