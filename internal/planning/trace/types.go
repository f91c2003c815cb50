package trace

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"mime"
	"slices"
	"strings"

	"example.com/vireo/internal/planning/workload"
)

// UnitFactorType is the value of Options.TypeMap for a type that has the factor 1 at every stage.
const UnitFactorType = "default"

// maxListedNames bounds the types or streams that a message names.
const maxListedNames = 8

// typeMatcher translates the types of a trace to those of a profile.
type typeMatcher struct {
	profileTypes []string
	// mapped is Options.TypeMap, with folded keys and the profile's spelling of the values.
	mapped map[string]string
}

func newTypeMatcher(profile *workload.Profile, typeMap map[string]string) (*typeMatcher, error) {
	m := &typeMatcher{profileTypes: profile.ListTypes(), mapped: map[string]string{}}
	for _, from := range slices.Sorted(maps.Keys(typeMap)) {
		to, found := m.findProfileType(typeMap[from])
		if !found && to != UnitFactorType {
			return nil, fmt.Errorf("--type-map %s=%s: expected %q or one of the profile's types %q", from, to, UnitFactorType, m.profileTypes)
		}
		m.mapped[foldName(from)] = to
	}
	return m, nil
}

// findProfileType returns the profile's spelling of a type, or name itself and false.
func (m *typeMatcher) findProfileType(name string) (string, bool) {
	for _, normalize := range []func(string) string{strings.TrimSpace, foldName, getExtension, getMediaType} {
		for _, known := range m.profileTypes {
			if normalized := normalize(name); normalized != "" && normalized == normalize(known) {
				return known, true
			}
		}
	}
	return name, false
}

// getExtension returns "pdf" for ".pdf", "report.PDF" and "application/pdf".
func getExtension(name string) string {
	name, _, _ = strings.Cut(foldName(name), ";")
	return strings.TrimSpace(name[strings.LastIndexAny(name, "./")+1:])
}

// getMediaType returns "image/jpeg" for "jpg" and "image/jpeg; q=1", or "" for an unknown extension.
func getMediaType(name string) string {
	if !strings.Contains(name, "/") {
		name = mime.TypeByExtension("." + getExtension(name))
	}
	mediaType, _, _ := mime.ParseMediaType(name) // it is empty after an error
	return mediaType
}

// matchType returns the type to replay, and whether its factor is stated.
func (m *typeMatcher) matchType(name string) (string, bool) {
	if mapped, found := m.mapped[foldName(name)]; found && slices.Contains(m.profileTypes, mapped) {
		return mapped, true
	} else if found {
		return UnitFactorType, true
	}
	return m.findProfileType(name)
}

// matchTypes gives each request the profile's spelling of its type. A type that
// the profile lacks has the factor 1, which may be far from its cost.
func (r *Replay) matchTypes(profile *workload.Profile, typeMap map[string]string) error {
	matcher, err := newTypeMatcher(profile, typeMap)
	if err != nil || !profile.DependsOnType() {
		return err
	}
	if !r.columns.has(ColumnType) {
		if profile.SkipsByType() {
			return errors.New("the trace has no type column, but a document's type decides which stages it skips; name the column with --type-column")
		}
		r.addWarning("The trace has no type column, so every document has the type factor 1, although the profile's costs differ by type. " +
			"Name the column with --type-column.")
		return nil
	}
	counts := map[string]int{}
	for i := range r.requests {
		counts[r.requests[i].documentType]++
	}
	matches, unmatched, unmatchedCount := map[string]string{}, []string{}, 0
	for name, count := range counts {
		var found bool
		if matches[name], found = matcher.matchType(name); !found {
			unmatched, unmatchedCount = append(unmatched, name), unmatchedCount+count
		}
	}
	for i := range r.requests {
		r.requests[i].documentType = matches[r.requests[i].documentType]
	}
	if unmatchedCount == 0 {
		return nil
	}
	slices.SortFunc(unmatched, func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	advice := fmt.Sprintf("--type-map NAME=TYPE, where TYPE is one of %q, or %q for the factor 1", matcher.profileTypes, UnitFactorType)
	listed := unmatched[:min(len(unmatched), maxListedNames)]
	if unmatchedCount == len(r.requests) {
		return fmt.Errorf("no type of the trace, such as %.80q, is in the profile; map them with %s", listed, advice)
	}
	if profile.SkipsByType() && float64(unmatchedCount) > (1-workload.RequiredOnTime)*float64(len(r.requests)) {
		return fmt.Errorf("the profile does not say which stages the types of %d requests skip, such as %.80q; profile samples of them, or map them with %s",
			unmatchedCount, listed, advice)
	}
	r.addWarning("%d of %d requests get the type factor 1, because the profile lacks their types, such as %.80q. Map them with %s.",
		unmatchedCount, len(r.requests), listed, advice)
	return nil
}
