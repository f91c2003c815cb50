package workload

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// Profile is the part of a workload that describes the stages.
type Profile struct {
	Noise  Noise   `json:"noise"`
	Stages []Stage `json:"stages"`
}

// LoadProfile reads the stages and the noise of a profile, or of a whole
// workload file. Its values are validated as part of a workload.
func LoadProfile(path string) (*Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	var content Workload
	if err := decodeStrict(data, &content); err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	if len(content.Stages) == 0 {
		return nil, fmt.Errorf("profile %s: stages must list at least one stage", path)
	}
	return &Profile{Noise: content.Noise, Stages: content.Stages}, nil
}

// MatchType returns the profile's spelling of a document type, ignoring case.
func (p *Profile) MatchType(name string) string {
	var known []string
	for _, stage := range p.Stages {
		known = append(known, slices.Sorted(maps.Keys(stage.Cost.TypeFactor))...)
	}
	if index := slices.IndexFunc(known, func(other string) bool { return strings.EqualFold(other, name) }); index >= 0 && !slices.Contains(known, name) {
		return known[index]
	}
	return name
}
