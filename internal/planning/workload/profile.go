package workload

import (
	"fmt"
	"maps"
	"os"
	"slices"
)

// Profile is the part of a workload that describes the stages.
type Profile struct {
	Noise  Noise   `json:"noise"`
	Stages []Stage `json:"stages"`
	// streamTypes lists the types of a workload file's streams, which need no factor if it is 1.
	streamTypes []string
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
	if len(content.Documents) > 0 {
		return nil, fmt.Errorf("profile %s: the file has recorded documents in place of cost curves, which a trace needs", path)
	}
	profile := &Profile{Noise: content.Noise, Stages: content.Stages}
	for _, stream := range content.Streams {
		profile.streamTypes = slices.AppendSeq(profile.streamTypes, maps.Keys(stream.Types))
	}
	return profile, nil
}

// ListTypes returns the document types whose cost the profile states, in order.
func (p *Profile) ListTypes() []string {
	types := slices.Clone(p.streamTypes)
	for _, stage := range p.Stages {
		types = slices.AppendSeq(append(types, stage.listSelectedTypes()...), maps.Keys(stage.Cost.TypeFactor))
	}
	slices.Sort(types)
	return slices.Compact(types)
}

// DependsOnType reports whether any cost or skip depends on a document's type.
func (p *Profile) DependsOnType() bool {
	return slices.ContainsFunc(p.Stages, func(stage Stage) bool {
		hasFactor := slices.ContainsFunc(slices.Collect(maps.Values(stage.Cost.TypeFactor)), func(factor float64) bool { return factor != 1 })
		return hasFactor || len(stage.listSelectedTypes()) > 0
	})
}

// listSelectedTypes returns the types that the stage's skips and cost modes name.
func (s *Stage) listSelectedTypes() (types []string) {
	for _, skip := range s.Skips {
		types = append(types, skip.Types...)
	}
	for _, mode := range s.Cost.Modes {
		types = append(types, mode.Types...)
	}
	return types
}
