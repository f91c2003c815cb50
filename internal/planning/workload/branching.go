package workload

import (
	"fmt"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// Selector picks a random share of some documents. The selectors of one list exclude each other.
type Selector struct {
	// Types and Streams restrict the documents. An empty list does not.
	Types       []string `json:"types,omitempty"`
	Streams     []string `json:"streams,omitempty"`
	Probability float64  `json:"probability"`
}

// Skip makes a stage return skip_to, or a final output, for the documents that it selects.
type Skip struct {
	Selector
	// SkipTo names a later stage. It is empty if IsFinal is set.
	SkipTo  string `json:"skip_to,omitempty"`
	IsFinal bool   `json:"final,omitempty"`
}

// CostMode multiplies the item time of the documents that it selects.
type CostMode struct {
	Selector
	Factor float64 `json:"factor"`
}

// documentClass is all that a Selector can tell of a document.
type documentClass struct{ stream, documentType string }

type rule interface {
	getProbability(class documentClass) float64
}

func (s Selector) getProbability(class documentClass) float64 {
	matchesType := len(s.Types) == 0 || slices.Contains(s.Types, class.documentType)
	if matchesType && (len(s.Streams) == 0 || slices.Contains(s.Streams, class.stream)) {
		return s.Probability
	}
	return 0
}

// selectRule returns the rule that a uniform draw selects, or nil.
func selectRule[R rule](rules []R, class documentClass, draw float64) *R {
	for index := range rules {
		draw -= rules[index].getProbability(class)
		if draw < 0 {
			return &rules[index]
		}
	}
	return nil
}

func sumProbabilities[R rule](rules []R, class documentClass) (sum float64) {
	for index := range rules {
		sum += rules[index].getProbability(class)
	}
	return sum
}

// classifyDocument gives no stream to an ID that belongs to none.
func (w *Workload) classifyDocument(documentID uint64, documentType string) documentClass {
	class := documentClass{documentType: documentType}
	if stream := GetStreamIndex(documentID); stream < len(w.Streams) {
		class.stream = w.Streams[stream].Name
	}
	return class
}

// drawModeFactor uses one draw for all stages, so a document that is costly at one stage tends to be so at the others.
func (w *Workload) drawModeFactor(cost *Cost, document *Document) float64 {
	if len(cost.Modes) == 0 {
		return 1
	}
	mode := selectRule(cost.Modes, w.classifyDocument(document.id, document.documentType), drawUniform(w.Seed, drawCostMode, document.id))
	if mode == nil {
		return 1
	}
	return mode.Factor
}

// computeMeanFactor returns the expected product of the type's and the mode's factors.
func (c *Cost) computeMeanFactor(class documentClass) float64 {
	modeFactor := 1.0
	for _, mode := range c.Modes {
		modeFactor += mode.getProbability(class) * (mode.Factor - 1)
	}
	return c.lookupTypeFactor(class.documentType) * max(modeFactor, 0)
}

// FindSkip returns the skip that the stage with index stage applies to a document, or nil. It does not
// depend on w.Seed, so that a load generator can check the results of stages that run with another seed.
func (w *Workload) FindSkip(stage int, documentID uint64, documentType string) *Skip {
	skips := w.Stages[stage].Skips
	if len(skips) == 0 {
		return nil
	}
	return selectRule(skips, w.classifyDocument(documentID, documentType), drawUniform(0, drawSkip+drawPurpose(stage), documentID))
}

// findSkipTarget returns the index of the stage at which a request continues, or the stage count after a final output.
func (w *Workload) findSkipTarget(skip *Skip) int {
	if skip.IsFinal {
		return len(w.Stages)
	}
	return w.FindStage(skip.SkipTo)
}

// ApplySkips returns the stages of a route that a document visits.
func (w *Workload) ApplySkips(stages route.Set, documentID uint64, documentType string) route.Set {
	for stage := range w.Stages {
		if skip := w.FindSkip(stage, documentID, documentType); skip != nil && stages.Contains(stage) {
			stages = stages.Before(stage+1) | stages.From(w.findSkipTarget(skip))
		}
	}
	return stages
}

// computeVisitShares returns, by stage, the probability that one of a stream's documents of a type reaches it.
func (w *Workload) computeVisitShares(stream *Stream, documentType string) (shares [pb.MaxStageCount + 1]float64) {
	class := documentClass{stream.Name, documentType}
	shares[0] = 1
	for index := range w.Stages {
		stage, continuing := &w.Stages[index], shares[index]
		if !stream.UsesStage(stage.Name) {
			shares[index] = 0
		}
		for skipIndex := range stage.Skips {
			skip := &stage.Skips[skipIndex]
			skipping := min(shares[index]*skip.getProbability(class), continuing)
			shares[w.findSkipTarget(skip)] += skipping
			continuing -= skipping
		}
		shares[index+1] += continuing
	}
	return shares
}

// RenameStreams returns a copy whose skips and modes apply to newNames[name] in place of each stream
// that they name. It omits those that are left without a stream.
func (s Stage) RenameStreams(newNames map[string][]string) Stage {
	skips, modes := s.Skips, s.Cost.Modes
	s.Skips, s.Cost.Modes = nil, nil
	for _, skip := range skips {
		if skip.renameStreams(newNames) {
			s.Skips = append(s.Skips, skip)
		}
	}
	for _, mode := range modes {
		if mode.renameStreams(newNames) {
			s.Cost.Modes = append(s.Cost.Modes, mode)
		}
	}
	return s
}

func (s *Selector) renameStreams(newNames map[string][]string) (canMatch bool) {
	oldNames := s.Streams
	s.Streams = nil
	for _, name := range oldNames {
		s.Streams = append(s.Streams, newNames[name]...)
	}
	return len(oldNames) == 0 || len(s.Streams) > 0
}

// checkSkipTargets returns an error for the first skip_to that a cluster would reject.
func (w *Workload) checkSkipTargets() error {
	for stageIndex, stage := range w.Stages {
		for index, skip := range stage.Skips {
			if skip.SkipTo != "" && w.FindStage(skip.SkipTo) <= stageIndex {
				return fmt.Errorf("stages[%d] (%q): skips[%d].skip_to is %q, expected a later stage", stageIndex, stage.Name, index, skip.SkipTo)
			}
		}
	}
	return nil
}

func (v *validator) checkBranching(stage *Stage) {
	for index, skip := range stage.Skips {
		key := fmt.Sprintf("skips[%d]", index)
		v.checkSelector(key, skip.Selector)
		v.require(skip.IsFinal == (skip.SkipTo == ""), "%s must have either skip_to or final", key)
	}
	for index, mode := range stage.Cost.Modes {
		key := fmt.Sprintf("cost.modes[%d]", index)
		v.checkSelector(key, mode.Selector)
		v.checkPositive(key+".factor", mode.Factor, maxFactor)
	}
	if stage.Split != nil {
		v.checkSelector("split", stage.Split.Selector)
	}
	checkProbabilitySums(v, "skips", stage.Skips)
	checkProbabilitySums(v, "cost.modes", stage.Cost.Modes)
}

func (v *validator) checkSelector(key string, selector Selector) {
	v.checkPositive(key+".probability", selector.Probability, 1)
	for _, name := range selector.Streams {
		v.require(v.workload.FindStream(name) >= 0, "%s.streams has %q, which is not a stream", key, name)
	}
}

func checkProbabilitySums[R rule](v *validator, key string, rules []R) {
	if len(rules) < 2 {
		return
	}
	for _, stream := range v.workload.Streams {
		for _, documentType := range slices.Sorted(maps.Keys(stream.Types)) {
			if sum := sumProbabilities(rules, documentClass{stream.Name, documentType}); sum > 1+typeSumTolerance {
				v.require(false, "the probabilities in %s sum to %.6g for type %q of stream %q, expected at most 1", key, sum, documentType, stream.Name)
				return
			}
		}
	}
}
