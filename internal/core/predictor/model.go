// Package predictor learns, from batch run times alone, how long a batch takes
// at each stage:
//
//	run time = setup + sum over items of typeFactor(type) * inputBytes^exponent * paddedCost(size)
//	paddedCost(size) = (1-padding)*cost(size) + padding*cost(largest size)
//
// cost is piecewise linear in the size, so it assumes no functional form.
//
// Invariants: every prediction is finite and positive for any sequence of
// observations; memory is bounded for any number of document types and worker
// versions; the package reads no clock and is not safe for concurrent use,
// except for Snapshot, which is immutable.
package predictor

import "slices"

// maxVersions bounds the profiles kept per stage.
const maxVersions = 8

// Model holds the cost profiles of one chain.
type Model struct {
	types  typeTable
	stages []stageProfiles
}

type stageProfiles struct {
	// primary is the profile that describes the stage as a whole. It is never nil.
	primary *Profile
	// versions is ordered from the least to the most recently requested.
	versions []*Profile
}

// NewModel returns a model without observations.
func NewModel(stageCount int) *Model {
	model := &Model{types: newTypeTable(), stages: make([]stageProfiles, stageCount)}
	for i := range model.stages {
		model.stages[i].primary = newProfile(newPriorCurve(), 0)
	}
	return model
}

// RestoreModel returns a model that starts from the curves of snapshot.
func RestoreModel(snapshot Snapshot) *Model {
	model := NewModel(len(snapshot.stages))
	for slot, name := range snapshot.typeNames {
		model.types.assign(uint8(slot), name)
	}
	for i, stage := range snapshot.stages {
		model.stages[i].primary = restoreProfile(stage)
	}
	return model
}

// DescribeDocument reduces a document to the features that profiles use.
func (m *Model) DescribeDocument(sizeBytes int64, documentType string) Document {
	slot, reassigned := m.types.recordUse(documentType)
	if reassigned {
		for _, stage := range m.stages {
			for _, profile := range stage.versions {
				profile.resetType(slot)
			}
		}
	}
	return newDocument(sizeBytes, slot)
}

// Primary returns the profile that describes stage as a whole.
func (m *Model) Primary(stage int) *Profile { return m.stages[stage].primary }

// SetPrimary selects the profile that describes stage as a whole.
func (m *Model) SetPrimary(stage int, profile *Profile) { m.stages[stage].primary = profile }

// ProfileOf returns the profile of the workers of stage that run version. A
// new version starts from the primary curve, with the uncertainty reset.
func (m *Model) ProfileOf(stage int, version string) *Profile {
	profiles := &m.stages[stage]
	profile := profiles.primary
	index := slices.IndexFunc(profiles.versions, func(p *Profile) bool { return p.version == version })
	switch {
	case index >= 0:
		profile = profiles.versions[index]
		profiles.versions = slices.Delete(profiles.versions, index, index+1)
	case len(profiles.versions) > 0:
		profile = newProfile(profile.curve, 0)
	}
	if len(profiles.versions) == maxVersions {
		profiles.versions = slices.Delete(profiles.versions, 0, 1)
	}
	profile.version = version
	profiles.versions = append(profiles.versions, profile)
	return profile
}

// TakeSnapshot copies the primary curve of every stage.
func (m *Model) TakeSnapshot() Snapshot {
	snapshot := Snapshot{typeNames: m.types.names, stages: make([]stageSnapshot, len(m.stages))}
	for i, stage := range m.stages {
		profile := stage.primary
		snapshot.stages[i] = stageSnapshot{
			Curve: profile.curve, Noise: profile.noise, Observations: profile.observations,
		}
	}
	return snapshot
}
