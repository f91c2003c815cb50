package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// RecordedDocument is a real document, with the time that each stage's program took for it.
// A type and a size identify it, because a stage learns nothing else of a request.
type RecordedDocument struct {
	Name      string `json:"name"`
	Type      string `json:"type"`
	SizeBytes int64  `json:"size_bytes"`
	// StageMs has one item time per stage, which takes the place of that stage's cost curve.
	StageMs []float64 `json:"stage_ms"`
}

// documentList is in order of type and then size, without repetitions.
type documentList []RecordedDocument

func compareDocuments(a, b RecordedDocument) int {
	return cmp.Or(strings.Compare(a.Type, b.Type), cmp.Compare(a.SizeBytes, b.SizeBytes))
}

// findIndex returns the index of the first document that is not before the given one.
func (l documentList) findIndex(documentType string, sizeBytes int64) int {
	index, _ := slices.BinarySearchFunc(l, RecordedDocument{Type: documentType, SizeBytes: sizeBytes}, compareDocuments)
	return index
}

// findStageMs returns a document's times, those of a neighbour if it is not listed, or nil for an empty list.
func (l documentList) findStageMs(documentType string, sizeBytes int64) []float64 {
	if len(l) == 0 {
		return nil
	}
	return l[min(l.findIndex(documentType, sizeBytes), len(l)-1)].StageMs
}

// selectForStream returns the documents of one type that a stream draws from, with equal probability.
func (l documentList) selectForStream(stream *Stream, documentType string) documentList {
	return l[l.findIndex(documentType, 0):l.findIndex(documentType, max(int64(stream.SizeKiB.Max*1024)+1, 0))]
}

// computeMeanItemMs returns the mean time of the documents at a stage, or 0 for an empty list.
func (l documentList) computeMeanItemMs(stage int) (meanMs float64) {
	for _, document := range l {
		meanMs += document.StageMs[stage] / float64(len(l))
	}
	return meanMs
}

// scaleTimes returns a copy whose times are multiplied by factor.
func (l documentList) scaleTimes(factor float64) documentList {
	scaled := slices.Clone(l)
	for index := range scaled {
		scaled[index].StageMs = slices.Clone(l[index].StageMs)
		for stage := range scaled[index].StageMs {
			scaled[index].StageMs[stage] *= factor
		}
	}
	return scaled
}

// checkDocuments also refuses the keys that recorded documents leave without effect.
func (v *validator) checkDocuments() {
	w := v.workload
	if len(w.Documents) == 0 {
		return
	}
	for index, document := range w.Documents {
		v.prefix = fmt.Sprintf("documents[%d] (%q): ", index, document.Name)
		v.checkPositive("size_bytes", float64(document.SizeBytes), maxSizeKiB)
		v.require(index == 0 || compareDocuments(w.Documents[index-1], document) < 0, "documents must be in order of type and size_bytes, with no two alike")
		v.require(len(document.StageMs) == len(w.Stages), "stage_ms has %d values, expected one for each of the %d stages", len(document.StageMs), len(w.Stages))
		for stage, itemMs := range document.StageMs {
			v.checkRange(fmt.Sprintf("stage_ms[%d]", stage), itemMs, 0, maxMilliseconds)
		}
	}
	v.prefix = "with documents, "
	for _, stage := range w.Stages {
		cost := &stage.Cost
		v.require(cost.ItemMs == 0 && cost.SizeMs == 0 && cost.Padding == 0 && len(cost.TypeFactor) == 0,
			"the cost of stage %q must have no item_ms, size_ms, padding or type_factor", stage.Name)
	}
	v.require(!slices.ContainsFunc(w.Events, func(event Event) bool { return event.Kind == EventSize }), "no event can have the kind size")
	if len(v.problems) > 0 {
		return // selectForStream needs an ordered list
	}
	for index := range w.Streams {
		stream := &w.Streams[index]
		v.require(stream.SizeKiB.Median == 0 && stream.SizeKiB.Sigma == 0, "size_kib of stream %q must have only max", stream.Name)
		for _, name := range slices.Sorted(maps.Keys(stream.Types)) {
			v.require(len(w.Documents.selectForStream(stream, name)) > 0, "stream %q needs one of type %q and at most %g KiB", stream.Name, name, stream.SizeKiB.Max)
		}
	}
}
