package workload

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"example.com/vireo/internal/ops/config"
)

// Profile is the part of a workload that describes the chain.
type Profile struct {
	Noise   Noise           `json:"noise"`
	Stages  []Stage         `json:"stages"`
	Streams []ProfileStream `json:"streams,omitempty"`
	// Drift is the share by which a plan should take the stages to be slower than their curves.
	Drift float64 `json:"drift,omitempty"`
	// streamTypes lists the types of a workload file's streams, which need no factor if it is 1.
	streamTypes []string
}

// ProfileStream holds the fields of a Stream that a cluster file states.
type ProfileStream struct {
	Name       string   `json:"name"`
	DeadlineMs float64  `json:"deadline_ms"`
	Route      []string `json:"route,omitempty"`
}

// Deadline is as for a Stream.
func (s ProfileStream) Deadline() time.Duration { return fromMilliseconds(s.DeadlineMs) }

// LoadProfile reads a profile, or the same part of a whole
// workload file. Its values are validated as part of a workload.
func LoadProfile(path string) (*Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	var content struct {
		Workload
		Drift float64 `json:"drift"`
	}
	if err := decodeStrict(data, &content); err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	if len(content.Stages) == 0 {
		return nil, fmt.Errorf("profile %s: stages must list at least one stage", path)
	}
	if len(content.Documents) > 0 {
		return nil, fmt.Errorf("profile %s: the file has recorded documents in place of cost curves, which a trace needs", path)
	}
	profile := &Profile{Noise: content.Noise, Stages: content.Stages, Drift: content.Drift}
	for _, stream := range content.Streams {
		profile.streamTypes = slices.AppendSeq(profile.streamTypes, maps.Keys(stream.Types))
		profile.Streams = append(profile.Streams, ProfileStream{Name: stream.Name, DeadlineMs: stream.DeadlineMs, Route: stream.Route})
	}
	return profile, nil
}

// ApplyFile takes the streams, and the stages with their settings and groups, from a cluster file.
// It keeps what was measured.
func (p *Profile) ApplyFile(file *config.File) error {
	chain := file.Chain()
	var stages []Stage
	for position, settings := range chain.Stages {
		index := slices.IndexFunc(p.Stages, func(stage Stage) bool { return stage.Name == settings.Name })
		if index < 0 {
			return fmt.Errorf("stage %q is not in the profile; run vireo profile again", settings.Name)
		}
		stage := p.Stages[index]
		stage.Effect, stage.Group = config.FormatEffect(settings.Effect), file.Stages[position].Group
		stage.MaxBatch, stage.TimeoutMs = int(settings.MaxBatch), float64(settings.TimeoutUs)/1000
		stages = append(stages, stage)
	}
	p.Stages, p.Streams = stages, nil
	for _, stream := range chain.Streams {
		p.Streams = append(p.Streams, ProfileStream{Name: stream.Name, DeadlineMs: float64(stream.DeadlineUs) / 1000, Route: stream.Route})
	}
	return nil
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

// SkipsByType reports whether a document's type decides any skip.
func (p *Profile) SkipsByType() bool {
	return slices.ContainsFunc(p.Stages, func(stage Stage) bool {
		return slices.ContainsFunc(stage.Skips, func(skip Skip) bool { return len(skip.Types) > 0 })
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
