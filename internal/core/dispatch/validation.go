package dispatch

import (
	"errors"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A Leader indexes routes by the steps in reports and in lists of parts. It validates a report before it logs
// any of it, and a list again when it reads that from the log, which earlier releases wrote without validation.

// failInvalidRequest ends r at its checkpoint, because a report or its logged input has the defect err.
func (l *Leader) failInvalidRequest(r *Request, err error) {
	code := pb.CodeStageError
	if r.HasIntent {
		code = pb.CodeEffectUnknown
	}
	outcome := l.buildFailure(r, &wire.Item{Step: r.Step, Timings: r.Timings}, code, "stage %q: ")
	outcome.Failure.Message += "an input or a result is malformed; submit the document under a new key: " + err.Error()
	l.complete(r, outcome)
}

// validateReport returns an error if report, which is current, cannot be a state of r.
func (r *Request) validateReport(report *wire.Item) error {
	if int(report.Step) > len(r.Route) {
		return fmt.Errorf("step is %d, but the route has %d stages", report.Step, len(r.Route))
	}
	for _, effect := range report.Effects {
		if !slices.Contains(r.Route, effect.GetStage()) {
			return fmt.Errorf("an effect is of the stage with ID %d, which is not on the route", effect.GetStage())
		}
	}
	if point := report.ResumePoint; len(point.GetPartList()) > 0 {
		if err := r.validatePartList(point.Step, point.DecodePartList()); err != nil {
			return err
		}
	}
	if report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION && report.Failure == nil && wire.IsPartList(report.Input) {
		return errors.New("the result is a list of parts")
	}
	return wire.ValidateOutput(report.Input)
}

// validatePartList returns an error unless list, which is nil if it was not decodable, can be the input of r at step.
func (r *Request) validatePartList(step uint32, list *wire.PartList) error {
	switch {
	case list == nil:
		return errors.New("the list of parts is not decodable")
	case r.IsPart() || step == 0:
		return errors.New("a list of parts precedes the split, or is the input of a part")
	case len(list.Parts) > pb.MaxPartCount:
		return fmt.Errorf("the list has %d parts, limit is %d", len(list.Parts), pb.MaxPartCount)
	case int(list.JoinStep) >= len(r.Route):
		return fmt.Errorf("join_step is %d, but the route has %d stages", list.JoinStep, len(r.Route))
	case !list.IsOpenAt(step):
		return nil
	}
	for index, listed := range list.Parts {
		if point := listed.ResumePoint; point != nil && point.Step >= list.JoinStep-step {
			return fmt.Errorf("part %d resumes at step %d, but its route has %d stages", index, point.Step, list.JoinStep-step)
		}
	}
	return nil
}
