package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// chainVersion is one configuration of the stages.
type chainVersion struct {
	// stages is in chain order.
	stages []int
	// routes has the stages of the streams that do not use all.
	routes map[string][]int
	// No cell had the chain before startedAt, and all had it at appliedAt. At drainedAt, the
	// cluster reported that no unfinished request had another stage on its route.
	startedAt, appliedAt, drainedAt time.Duration
}

func (c chainVersion) getRoute(stream string) []int {
	if route := c.routes[stream]; route != nil {
		return route
	}
	return c.stages
}

// getAcceptSpan returns a time before a leader gave r its route, and one after that.
func (a *auditor) getAcceptSpan(r *request) (earliest, latest time.Duration) {
	earliest, latest = r.firstSentAt, r.provenAt
	if len(r.executions) == 0 {
		return earliest, latest
	}
	if origin := a.findOrigin(r); origin != nil {
		earliest = origin.sentAt
	}
	if startedAt, _ := r.getExecutionSpan(); !r.isProven || startedAt < latest {
		latest = startedAt
	}
	return earliest, latest
}

// listPossibleRoutes returns the route of each chain that r can have been accepted with.
func (a *auditor) listPossibleRoutes(r *request) (routes [][]int) {
	earliest, latest := a.getAcceptSpan(r)
	_, unfinishedAt := r.getExecutionSpan()
	for index, chain := range a.chains {
		route := chain.getRoute(r.keyName.stream)
		isExcluded := slices.ContainsFunc(a.chains[index+1:], func(later chainVersion) bool {
			hasRemovedStage := slices.ContainsFunc(route, func(stage int) bool { return !slices.Contains(later.stages, stage) })
			// A deposed leader keeps its chain, but commits no accept.
			return r.isProven && (later.appliedAt < earliest || hasRemovedStage && later.drainedAt < unfinishedAt)
		})
		if chain.startedAt <= latest && !isExcluded {
			routes = append(routes, route)
		}
	}
	return routes
}

// selectRoute sets r.route to a possible route, and to one with which r breaks no rule if there is one.
func (a *auditor) selectRoute(r *request) {
	routes := a.listPossibleRoutes(r)
	if len(routes) == 0 {
		a.report(ruleResult, "request %s was unfinished after a stage of its route had drained", r.id)
		routes = [][]int{a.chains[0].stages}
	}
	for _, route := range routes[1:] {
		r.route = r.omitSkippedStages(route)
		trial := *a
		trial.violations = map[string][]string{}
		trial.checkRequest(r)
		if len(trial.violations) == 0 {
			return
		}
	}
	r.route = r.omitSkippedStages(routes[0])
}

func (r *request) omitSkippedStages(route []int) []int {
	if len(r.executions) == 0 {
		return route
	}
	d := decodeDocument(r.executions[0].Payload)
	source, target := slices.Index(route, d.Stage), slices.Index(route, d.Stage+skipDistance)
	switch {
	case d.Behaviour != behaviourSkip || source < 0:
		return route
	case target < 0: // only in a chain whose indexes ascend
		return slices.DeleteFunc(slices.Clone(route), func(stage int) bool { return stage > d.Stage && stage < d.Stage+skipDistance })
	}
	return slices.Concat(route[:source+1], route[target:])
}

// checkListedStages requires that a result names the stages that produced it, in their order.
func (a *auditor) checkListedStages(r *request) {
	for _, current := range r.attempts {
		if current.isSDK || current.Status != "succeeded" {
			continue
		}
		expected := formatStageNames(r.route[:min(len(r.route), strings.Count(string(current.Result), ";"))])
		if !slices.EqualFunc(current.Stages, expected, func(listed stageEntry, name string) bool { return listed.Name == name }) {
			a.report(ruleResult, "request %s lists the stages %v at %v, expected %v", r.id, current.Stages, current.receivedAt, expected)
		}
	}
}

func TestOnlyAChainThatWasCurrentGivesAPossibleRoute(t *testing.T) {
	before, after := []int{0, 1}, []int{0}
	a := &auditor{record: record{chains: []chainVersion{{stages: before}, {stages: after, startedAt: 10, appliedAt: 20, drainedAt: 30}}}}
	for name, test := range map[string]struct {
		acceptedAt, endedAt time.Duration
		expected            [][]int
	}{
		"before the change":          {5, 25, [][]int{before}},
		"during the change":          {15, 25, [][]int{before, after}},
		"after the change":           {21, 25, [][]int{after}},
		"unfinished after the drain": {5, 35, nil},
	} {
		r := &request{
			isProven: true, firstSentAt: test.acceptedAt, provenAt: test.acceptedAt,
			executions: []*execution{{output: "result", startedAt: test.acceptedAt, endedAt: test.endedAt}},
			outcome:    &attempt{response: response{Status: "succeeded", Result: []byte("result")}},
		}
		require.Equal(t, test.expected, a.listPossibleRoutes(r), name)
	}
}
