package audit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
)

const (
	canaryVersion = "v2"
	canaryStream  = streamBulk
	versionHeader = "Worker-Version"
	// canarySuffix keeps WaitUntilServing from expecting a canary in the status, which omits an idle one.
	canarySuffix = " canary"

	// While the stages change, documents skip only from skipSource to skipTarget, which follows it on every route.
	skipSource, skipTarget = 0, skipDistance
)

func TestPromisesHoldWhileStagesChange(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		initial := drawChain(random, 3)
		t.Logf("stages %v, routes %v", initial.stages, initial.routes)
		s := setup{
			initialStages: initial.stages, routes: initial.routes, hasAborts: true, hasCanaries: true, replicasPerCell: 3, intercept: delayItem,
		}
		auditCluster(t, random, s, (*harness).changeStagesUnderFaults)
	})
}

// canaryStages makes the last of a cell's workers a canary, which names its version to the handler.
type canaryStages struct {
	localcluster.Stages
	replicasPerCell int
}

func (s canaryStages) CompleteWorker(
	cluster *localcluster.Cluster, worker *localcluster.Node, replica localcluster.Replica,
) ([]*localcluster.Node, error) {
	if (replica.Index+1)%s.replicasPerCell == 0 {
		worker.Command = append(worker.Command, "--version", canaryVersion, "--header", versionHeader+": "+canaryVersion)
		defer func() { worker.Stage += canarySuffix }()
	}
	return s.Stages.CompleteWorker(cluster, worker, replica)
}

// drawChain returns stageCount stages in a random order, and routes through them for two streams.
func drawChain(random *rand.Rand, stageCount int) chainVersion {
	chain := chainVersion{routes: map[string][]int{}}
	for slices.Index(chain.stages, skipTarget) <= slices.Index(chain.stages, skipSource) {
		chain.stages = random.Perm(chainLength)[:stageCount]
	}
	for _, stream := range []string{streamUrgent, streamExpiring} {
		isOmitted := func(stage int) bool { return stage != skipTarget && random.IntN(2) == 0 }
		chain.routes[stream] = slices.DeleteFunc(slices.Clone(chain.stages), isOmitted)
	}
	return chain
}

// changeStagesUnderFaults starts a change around the beginning of each fault. Its last chain has every stage.
func (h *harness) changeStagesUnderFaults(random *rand.Rand) {
	h.forEachFault(random, func(startFault func()) {
		h.removeDrainedWorkers()
		startFault()
		time.Sleep(time.Duration(random.Int64N(int64(minFaultTime / 2))))
		h.changeStages(drawChain(random, 3+random.IntN(chainLength-2)))
	})
	h.changeStages(drawChain(random, chainLength))
	time.Sleep(time.Second)
	name := keyName{streamBulk, "whole-chain-" + h.getTime().String()}
	h.submitUntilAccepted(name, document{Behaviour: behaviourNormal}.encode(), "")
}

func (h *harness) removeDrainedWorkers() {
	chains := h.getRecord().chains
	activeNames := formatStageNames(chains[len(chains)-1].stages)
	for _, worker := range h.cluster.ListNodes(localcluster.RoleWorker) {
		if !slices.Contains(activeNames, strings.TrimSuffix(worker.Stage, canarySuffix)) {
			require.NoError(h.t, h.cluster.RemoveNode(h.newTimeoutContext(), worker))
		}
	}
}

// changeStages takes the steps of `vireo config apply --wait`.
func (h *harness) changeStages(next chainVersion) {
	file := h.buildFile(next).Chain()
	h.updateChain(control.RegisterStages(file))
	for _, stage := range next.stages {
		h.startMissingWorkers(stage)
	}
	require.NoError(h.t, control.WaitForWorkers(h.newTimeoutContext(), h.cluster.Admin, file, time.Now().Add(progressTimeout)))
	next.startedAt = h.getTime()
	h.updateChain(control.ApplyFile(file))
	next.appliedAt = h.getTime()
	require.NoError(h.t, control.WaitUntilDrained(h.newTimeoutContext(), h.cluster.Admin, time.Now().Add(progressTimeout)))
	next.drainedAt = h.getTime()
	h.t.Logf("%v to %v: stages %v, routes %v, drained at %v", next.startedAt, next.appliedAt, next.stages, next.routes, next.drainedAt)
	h.update(func(r *record) { r.chains = append(r.chains, next) })
}

// updateChain repeats edit, since a fault can hide a stage's workers or a node's feature level.
func (h *harness) updateChain(edit control.Edit) {
	ctx := h.newTimeoutContext()
	var err error
	h.waitUntil("every cell has the change", func() bool {
		_, err = control.UpdateChain(ctx, h.cluster.Admin, false, edit)
		return err == nil
	})
	require.NoError(h.t, err)
}

func (h *harness) startMissingWorkers(stage int) {
	runsStage := func(worker *localcluster.Node) bool { return worker.Stage == formatStageName(stage) }
	if slices.ContainsFunc(h.cluster.ListNodes(localcluster.RoleWorker), runsStage) {
		return
	}
	for index := range h.setup.cellCount * h.setup.replicasPerCell {
		_, err := h.cluster.AddWorker(index/h.setup.replicasPerCell, 0, stage, "")
		require.NoError(h.t, err)
	}
}
