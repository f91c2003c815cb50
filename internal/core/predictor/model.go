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

import (
	"slices"
	"time"
)

// maxVersions bounds the profiles kept per stage.
const maxVersions = 8

// Model holds the cost profiles of one stage.
type Model struct {
	types typeTable
	// primary is the profile that describes the stage as a whole. It is never nil.
	primary *Profile
	// versions is ordered from the least to the most recently requested.
	versions []*Profile
}

// NewModel returns a model without observations.
func NewModel() *Model {
	return &Model{types: newTypeTable(), primary: newProfile(newPriorCurve(), 0)}
}

// Restore replaces the type names, the primary profile and every other profile
// that is not warm by snapshot. Pointers to profiles stay valid.
func (m *Model) Restore(snapshot *StageSnapshot) {
	m.types = newTypeTable()
	for slot, name := range snapshot.typeNames {
		m.types.assign(uint8(slot), name)
	}
	m.primary.restore(&snapshot.record)
	for _, profile := range m.versions {
		if !profile.IsWarm() {
			profile.restore(&snapshot.record)
		}
	}
}

// DescribeDocument reduces a document to the features that this model's profiles use.
func (m *Model) DescribeDocument(sizeBytes int64, documentType string) Document {
	slot, reassigned := m.types.recordUse(documentType)
	if reassigned {
		for _, profile := range m.versions {
			profile.resetType(slot)
		}
	}
	return newDocument(sizeBytes, slot)
}

// Primary returns the profile that describes the stage as a whole.
func (m *Model) Primary() *Profile { return m.primary }

// SetPrimary selects the profile that describes the stage as a whole.
func (m *Model) SetPrimary(profile *Profile) { m.primary = profile }

// ProfileOf returns the profile of the workers that run version. A new version
// starts from the primary curve, with the uncertainty reset.
func (m *Model) ProfileOf(version string) *Profile {
	profile := m.primary
	index := slices.IndexFunc(m.versions, func(p *Profile) bool { return p.version == version })
	switch {
	case index >= 0:
		profile = m.versions[index]
		m.versions = slices.Delete(m.versions, index, index+1)
	case len(m.versions) > 0:
		profile = newProfile(profile.curve, 0)
	}
	if len(m.versions) == maxVersions {
		m.versions = slices.Delete(m.versions, 0, 1)
	}
	profile.version = version
	m.versions = append(m.versions, profile)
	return profile
}

// TakeSnapshot copies the primary profile.
func (m *Model) TakeSnapshot() *StageSnapshot {
	return &StageSnapshot{m.types.names, profileRecord{m.primary.curve, m.primary.noise, m.primary.observations}}
}

// RouteCosts holds the item cost of a document at several other stages together.
type RouteCosts [typeSlotCount][knotCount]float64

// SumRouteCosts returns the costs at stages, for documents that m describes.
func (m *Model) SumRouteCosts(stages []*StageSnapshot) (costs RouteCosts) {
	for _, stage := range stages {
		for slot, name := range m.types.names {
			factor := stage.record.Curve.TypeFactor[stage.findTypeSlot(name)]
			for knot, cost := range stage.record.Curve.SizeCost {
				costs[slot][knot] += factor * cost
			}
		}
	}
	return costs
}

// ItemCost takes the input of document at each stage to be typical.
func (c *RouteCosts) ItemCost(document Document) time.Duration {
	costs := &c[document.typeSlot]
	return time.Duration(costs[document.knot] + float64(document.weight)*(costs[document.knot+1]-costs[document.knot]))
}
