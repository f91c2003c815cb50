package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
)

// stagesFileName holds, in the log nodes' Secret, a chain with the stages of the last revision that began its rollout.
const stagesFileName = "stages.pb"

// Revision is what a Helm revision is about to deploy. Its workers and those of the previous one run side by side during
// the rollout, so the settings that suit both are applied before it, and the others after it.
type Revision struct {
	Release string
	Cells   []config.Cell
	// Chain is that of the cluster file.
	Chain *pb.Chain
	// Workers has an entry STAGE=VERSION for each stage of each worker Deployment.
	Workers []string
	// LogTemplateHash is the value of templateHashLabel in the revision's log pods.
	LogTemplateHash string
	// IsRollback keeps the streams that Chain lacks, since they cannot be removed.
	IsRollback bool
}

// CompleteChain returns the chain of the file to apply to current.
func (r Revision) CompleteChain(current *pb.Chain) *pb.Chain {
	file := proto.CloneOf(r.Chain)
	for _, stream := range current.Streams {
		if r.IsRollback && !slices.ContainsFunc(file.Streams, func(listed *pb.Stream) bool { return listed.Name == stream.Name }) {
			file.Streams = append(file.Streams, stream)
		}
	}
	return file
}

// findStage returns nil if chain lacks the stage.
func findStage(chain *pb.Chain, name string) *pb.Stage {
	if index := slices.IndexFunc(chain.Stages, func(stage *pb.Stage) bool { return stage.Name == name }); index >= 0 {
		return chain.Stages[index]
	}
	return nil
}

// editBeforeRollout is the control.Edit that makes chain suit the revision's workers as well as the running ones.
func (r Revision) editBeforeRollout(chain *pb.Chain) error {
	for _, stage := range chain.Stages {
		next := findStage(r.Chain, stage.Name)
		if next == nil {
			continue
		}
		stage.IgnoresPayload = stage.IgnoresPayload && next.IgnoresPayload
		for _, option := range next.BatchBy {
			if !slices.Contains(stage.BatchBy, option) {
				stage.BatchBy = append(stage.BatchBy, option)
			}
		}
		// A promoted version replaces the stable workers. An abandoned one keeps its limit until its workers are gone.
		if version := stage.Canary.GetVersion(); version != next.Canary.GetVersion() && slices.Contains(r.Workers, stage.Name+"="+version) {
			stage.Canary = next.Canary
		}
	}
	return nil
}

// NeedsFinishedRollout reports whether the revision has a setting that current lacks, and that may not suit the previous workers.
func (r Revision) NeedsFinishedRollout(current *pb.Chain) bool {
	return slices.ContainsFunc(current.Stages, func(stage *pb.Stage) bool {
		next := findStage(r.Chain, stage.Name)
		return next != nil && (next.IgnoresPayload && !stage.IgnoresPayload || !containsAll(next.BatchBy, stage.BatchBy) ||
			next.Canary.GetVersion() != stage.Canary.GetVersion())
	})
}

func containsAll(values, expected []string) bool {
	return !slices.ContainsFunc(expected, func(value string) bool { return !slices.Contains(values, value) })
}

// checkSettings omits the checks of a dry run, since the rollout may bring the workers, credentials or build that they ask for.
func (r Revision) checkSettings(ctx context.Context, admin pb.AdminClient, current *pb.Chain) error {
	if _, err := control.PreviewFile(current, r.CompleteChain(current)); err != nil {
		return err
	}
	for cell, cellCount := uint32(0), uint32(1); cell < cellCount; cell++ {
		cellStatus, err := control.FetchStatus(ctx, admin, cell)
		if err != nil {
			return err
		}
		cellCount = cellStatus.CellCount
		for _, stage := range cellStatus.Stages {
			isNeeded := stage.UnfinishedRequests > 0 || stage.Workers > 0 && !stage.Inactive // Workers omits the unready ones
			if isNeeded && findStage(r.Chain, stage.Name) == nil && !r.hasWorkers(stage.Name) {
				return fmt.Errorf("the values remove stage %q and its workers, which requests still need; "+
					`first run "vireo config apply --wait" with a cluster file that lacks it, while it has workers`, stage.Name)
			}
		}
	}
	return nil
}

func (r Revision) hasWorkers(stageName string) bool {
	return slices.ContainsFunc(r.Workers, func(worker string) bool { return strings.HasPrefix(worker, stageName+"=") })
}

// checkRecordedStages takes the place of checkSettings and editBeforeRollout for a cluster that does not answer.
func (r Revision) checkRecordedStages(recorded *pb.Chain) error {
	for _, stage := range recorded.Stages {
		var key string
		switch next := findStage(r.Chain, stage.Name); {
		case next == nil:
			continue
		case next.Effect != stage.Effect:
			key = "effect"
		case stage.IgnoresPayload && !next.IgnoresPayload:
			key = "ignores_payload"
		case !containsAll(stage.BatchBy, next.BatchBy):
			key = "batch_by"
		default:
			continue
		}
		return fmt.Errorf("the values change %s of stage %q, which needs a running cluster; first start it with that stage and its workers unchanged", key, stage.Name)
	}
	return nil
}

// checkFirstStages takes the place of checkRecordedStages for a Secret without stagesFileName. The cluster's first chain
// may be outdated, so it refuses only the workers, which must not run before the job "apply" has removed ignores_payload.
func (r Revision) checkFirstStages(encodedChain []byte) error {
	first := new(pb.Chain)
	if err := proto.Unmarshal(encodedChain, first); err != nil {
		return fmt.Errorf("%s in the log nodes' Secret: %w", firstChainFileName, err)
	}
	for _, stage := range first.Stages {
		if next := findStage(r.Chain, stage.Name); next != nil && stage.IgnoresPayload && !next.IgnoresPayload && r.hasWorkers(stage.Name) {
			return fmt.Errorf("the values change ignores_payload of stage %q since the first install, and the cluster may still have it; "+
				"first start it without that stage's entries in workers, and add them in an upgrade", stage.Name)
		}
	}
	return nil
}
