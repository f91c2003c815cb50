package checker

import (
	"fmt"
	"slices"

	"example.com/vireo/internal/bench/history"
)

// In a run that changes the stages, a request's result and all of its effects must follow one
// chain, which its cell can have had between the submission and the accept.

func listAllStages(header *history.Header) (stages []uint32) {
	for index := range header.Stages {
		stages = append(stages, uint32(index))
	}
	return stages
}

func readStageLists(files []*history.Reader, header *history.Header) ([]*history.StageList, error) {
	index := slices.IndexFunc(files, func(file *history.Reader) bool { return len(file.Trailer.StageLists) > 0 })
	if index < 0 {
		return []*history.StageList{{Stages: listAllStages(header)}}, nil
	}
	for _, list := range files[index].Trailer.StageLists {
		if len(list.Stages) == 0 || int(slices.Max(list.Stages)) >= len(header.Stages) {
			return nil, fmt.Errorf("invalid trailer: %d stages, stage list %v", len(header.Stages), list.Stages)
		}
	}
	return files[index].Trailer.StageLists, nil
}

// selectStageList returns the first possible chain under which the request violates no rule, or else the last possible one.
func (c *requestCheck) selectStageList() *history.StageList {
	lists := c.stageLists
	for ; len(lists) > 1 && (c.accept == nil || lists[1].StartedUs <= c.accept.ReceivedUs); lists = lists[1:] {
		if lists[1].FinishedUs < c.submission.ScheduledUs {
			continue
		}
		trial := *c
		trial.found = &findings{}
		trial.checkRoute(lists[0])
		if len(trial.found.violations) == 0 {
			break
		}
	}
	return lists[0]
}

func (c *requestCheck) checkRoute(list *history.StageList) {
	c.hashes.selectRoute(c.getRoute(c.submission.Stream)&^c.submission.SkippedStages, list.Stages)
	c.checkOutcome()
	c.checkEffects()
}
