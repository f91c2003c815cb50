package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

// Split makes a stage return parts for the documents that it selects. Their number is uniform, and they divide the document's size equally.
type Split struct {
	Selector
	MinParts int `json:"min_parts"`
	MaxParts int `json:"max_parts"`
	// Join names the stage that joins them.
	Join string `json:"join"`
}

// FindSplit returns the indexes of the stages that split and join, or -1 for both.
func (w *Workload) FindSplit() (split, join int) {
	split = slices.IndexFunc(w.Stages, func(stage Stage) bool { return stage.Split != nil })
	if split < 0 {
		return -1, -1
	}
	return split, w.FindStage(w.Stages[split].Split.Join)
}

// CountParts returns the number of parts that the stage with index stage returns for a document, or 0.
func (w *Workload) CountParts(stage int, documentID uint64, documentType string) int {
	split := w.Stages[stage].Split
	if split == nil || drawUniform(0, drawSplit, documentID) >= split.getProbability(w.classifyDocument(documentID, documentType)) {
		return 0
	}
	return split.MinParts + int(drawUniform(0, drawPartCount, documentID)*float64(split.MaxParts-split.MinParts+1))
}

// Divide returns the part at index, of count. It has the ID of d, and so its poison and cost modes, but its own item noise.
func (d Document) Divide(index, count int) Document {
	d.logSize, d.partSalt = d.logSize-math.Log(float64(count)), mixBits(uint64(index)+1)
	return d
}

// computePartFactors returns the factors by which a split multiplies the visits of a class to the stage at index, and their size terms.
func (w *Workload) computePartFactors(index int, stream *Stream, documentType string) (visitFactor, sizeFactor float64) {
	splitIndex, joinIndex := w.FindSplit()
	if index <= splitIndex || index >= joinIndex || !stream.UsesStage(w.Stages[splitIndex].Name) {
		return 1, 1
	}
	split := w.Stages[splitIndex].Split
	probability := split.getProbability(documentClass{stream.Name, documentType})
	visitFactor, sizeFactor = 1-probability, 1-probability
	for count := split.MinParts; count <= split.MaxParts; count++ {
		share := probability / float64(split.MaxParts-split.MinParts+1)
		visitFactor += share * float64(count)
		sizeFactor += share * math.Pow(float64(count), 1-w.Stages[index].Cost.SizeExponent)
	}
	return visitFactor, sizeFactor
}

// describeSplit sets Split and Join of stages, which are those of w.
func (w *Workload) describeSplit(stages []*pb.Stage) {
	if split, join := w.FindSplit(); split >= 0 {
		stages[split].Split = &pb.Split{MaxParts: uint32(w.Stages[split].Split.MaxParts)}
		if join >= 0 {
			stages[join].Join = &pb.Join{From: stages[split].Name}
		}
	}
}

// checkSplit returns the first problem of the split, which a cluster or the model would have.
func (w *Workload) checkSplit() error {
	split, join := w.FindSplit()
	if split < 0 {
		return nil
	}
	chain, rule := &pb.Chain{Stages: w.listChainStages()}, w.Stages[split].Split
	switch {
	case slices.ContainsFunc(w.Stages[split+1:], func(stage Stage) bool { return stage.Split != nil }):
		return errors.New("only one stage of a workload may have split")
	case join <= split:
		return fmt.Errorf("split.join is %q, expected a stage after %q", rule.Join, w.Stages[split].Name)
	case rule.MinParts < 1 || rule.MinParts > rule.MaxParts:
		return fmt.Errorf("split.min_parts is %d, expected 1 to max_parts, which is %d", rule.MinParts, rule.MaxParts)
	case slices.ContainsFunc(w.Stages[:join], func(stage Stage) bool { return len(stage.Skips) > 0 }):
		return fmt.Errorf("no stage of a workload may have skips before the join %q", rule.Join)
	case len(w.Documents) > 0:
		return errors.New("a workload with documents cannot have split: their times are those of whole documents")
	}
	for _, stream := range w.Streams {
		if err := route.CheckSplits(chain, route.NewSet(chain, stream.Route)); err != nil {
			return fmt.Errorf("the route of stream %q: %w", stream.Name, err)
		}
	}
	return config.ValidateSplits(chain)
}
