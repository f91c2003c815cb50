// Package predictor learns, from batch run times alone, how long a batch takes
// at each stage:
//
//	run time = setup + sum over items of classFactor(stream, type) * typeFactor(type, size) * inputBytes^exponent * paddedCost(size)
//	paddedCost(size) = (1-padding)*cost(size) + padding*cost(largest size)
//
// cost is piecewise linear in the size, so it assumes no functional form. Each stream
// and type also has its own variance, and may have a second, costly mode.
//
// Invariants: every prediction is finite and positive for any sequence of
// observations; memory is bounded for any number of document types and worker
// versions, and linear in the number of streams; the package reads no clock and is not safe for concurrent use,
// except for Snapshot, which is immutable.
package predictor

import (
	"cmp"
	"slices"
	"time"
)

// maxVersions bounds the profiles kept per stage.
const maxVersions = 8

// Model holds the cost profiles of one stage.
type Model struct {
	types   typeTable
	classes *classTable
	// primary is the profile that describes the stage as a whole. It is never nil.
	primary *Profile
	// versions is ordered from the least to the most recently requested.
	versions []*Profile
}

// NewModel returns a model without observations.
func NewModel() *Model {
	classes := newClassTable()
	return &Model{types: newTypeTable(), classes: classes, primary: newProfile(newPriorCurve(), classes, 0)}
}

// Restore replaces the type names, the classes, the primary profile and every other profile
// that is not warm by snapshot. Pointers to profiles stay valid. Streams from streamCount on are ignored.
func (m *Model) Restore(snapshot *StageSnapshot, streamCount int) {
	m.types = newTypeTable()
	m.types.names = snapshot.typeNames
	m.classes.resetClasses(snapshot.record.Noise.Item, func(classKey) bool { return true })
	for _, record := range snapshot.classes {
		if record.Key.getStream() < streamCount {
			m.classes.restoreClass(record)
		}
	}
	m.primary.restore(&snapshot.record)
	for _, profile := range m.versions {
		if !profile.IsWarm() {
			profile.restore(&snapshot.record)
		}
	}
}

// DescribeDocument reduces a document to the features that this model's profiles use.
func (m *Model) DescribeDocument(stream int, sizeBytes int64, documentType string) Document {
	slot, reassigned := m.types.recordUse(documentType)
	if reassigned {
		for _, profile := range m.versions {
			profile.resetType(slot)
		}
		m.classes.resetClasses(m.primary.noise.Item, func(key classKey) bool { return key.getTypeSlot() == slot })
	}
	document := newDocument(sizeBytes, slot)
	document.class = m.classes.getIndex(newClassKey(stream, slot), m.primary.noise.Item)
	return document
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
		profile = newProfile(profile.curve, m.classes, 0)
	}
	if len(m.versions) == maxVersions {
		m.versions = slices.Delete(m.versions, 0, 1)
	}
	profile.version = version
	m.versions = append(m.versions, profile)
	return profile
}

// RecenterClasses moves each type's median class factor into the profiles, and leaves the predictions for
// those classes unchanged. The curve thus describes a new stream, and one that a snapshot does not list.
func (m *Model) RecenterClasses() {
	if m.classes.batchCount < recenterInterval+len(m.classes.classes) {
		return
	}
	m.classes.batchCount = 0
	medians := m.classes.findMedianFactors()
	for slot, factor := range m.primary.curve.TypeFactor {
		medians[slot] = clamp(medians[slot], 1/(maxTypeFactor*factor), maxTypeFactor/factor)
	}
	m.classes.divideFactors(&medians)
	for _, profile := range m.versions {
		for slot, factor := range profile.curve.TypeFactor {
			profile.curve.TypeFactor[slot] = clamp(factor*medians[slot], 1.0/maxTypeFactor, maxTypeFactor)
		}
	}
}

// TakeSnapshot copies the primary profile.
func (m *Model) TakeSnapshot() *StageSnapshot {
	return &StageSnapshot{m.types.names, profileRecord{m.primary.curve, m.primary.noise, m.primary.observations, m.primary.maxItemCount}, m.classes.listRecords()}
}

// RouteCosts holds the item cost of a document at several other stages together.
type RouteCosts struct {
	byType [typeSlotCount]knotCosts
	// byClass is indexed by Document.class, and has those that any of the stages lists.
	byClass map[uint32]*knotCosts
}

type knotCosts [knotCount]float64

// SumRouteCosts returns the costs at stages, for the documents that m has described.
func (m *Model) SumRouteCosts(stages []*StageSnapshot) RouteCosts {
	costs := RouteCosts{byClass: map[uint32]*knotCosts{}}
	for slot, name := range m.types.names {
		if slot > 0 && name == "" {
			costs.byType[slot] = costs.byType[0]
		} else {
			costs.byType[slot] = sumKnotCosts(stages, AnyStream, name)
		}
	}
	for _, stage := range stages {
		for _, record := range stage.classes {
			stream, slot := record.Key.getStream(), m.types.names.findSlot(stage.typeNames[record.Key.getTypeSlot()])
			if key := newClassKey(stream, slot); int(key) < len(m.classes.indexes) && m.classes.indexes[key] > 0 {
				costs.byClass[m.classes.indexes[key]] = new(sumKnotCosts(stages, stream, m.types.names[slot]))
			}
		}
	}
	return costs
}

func sumKnotCosts(stages []*StageSnapshot, stream int, documentType string) (costs knotCosts) {
	for _, stage := range stages {
		slot := stage.typeNames.findSlot(documentType)
		class := stage.findClass(stream, slot)
		for knot := range costs {
			document := Document{sizeRank: float64(knot - centerKnot), documentIndexes: documentIndexes{typeSlot: slot}}
			costs[knot] += class.computeMeanCost(stage.record.Curve.SizeCost[knot] * stage.record.Curve.itemFactor(&document, 0))
		}
	}
	return costs
}

// ItemCost takes the input of document at each stage to be typical.
func (c *RouteCosts) ItemCost(document Document) time.Duration {
	costs := &c.byType[document.typeSlot]
	if len(c.byClass) > 0 {
		costs = cmp.Or(c.byClass[document.class], costs)
	}
	return time.Duration(costs[document.knot] + document.weight*(costs[document.knot+1]-costs[document.knot]))
}
