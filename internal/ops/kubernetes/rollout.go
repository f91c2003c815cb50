package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/pki"
)

// clusterAnswerTimeout is long enough for a leader election in every cell.
const clusterAnswerTimeout = 15 * time.Second

// Connector returns the control plane of the release's cluster.
type Connector func(context.Context) (pb.AdminClient, error)

// PrepareRollout runs before Helm changes the objects of an existing cluster, and fails if that would be unsafe.
// A cluster that does not answer is no reason to fail, because the revision may be its repair.
func (api *API) PrepareRollout(ctx context.Context, revision Revision, connect Connector, output io.Writer) error {
	if err := api.suspendJobs(ctx, revision.Release); err != nil {
		return err
	}
	secretName := formatSecretName(revision.Release, pki.RoleLog)
	secret, err := api.readSecret(ctx, secretName)
	if err != nil {
		return err
	}
	known := new(pb.Chain)
	if err := proto.Unmarshal(secret.Data[stagesFileName], known); err != nil {
		return fmt.Errorf("%s in the Secret %s: %w", stagesFileName, secretName, err)
	}
	current, err := api.prepareRunningCluster(ctx, revision, connect)
	switch {
	case err == nil:
		known = current
	case errors.Is(err, errNoAnswer):
		fmt.Fprintf(output, "Comparing the stages with those of the previous values: %v\n", err)
		if _, hasRecord := secret.Data[stagesFileName]; hasRecord {
			err = revision.checkRecordedStages(known)
		} else {
			err = revision.checkFirstStages(secret.Data[firstChainFileName])
		}
	}
	if err != nil {
		return err
	}
	stages, err := proto.Marshal(&pb.Chain{Stages: config.MergeStages(known, revision.Chain)})
	if err == nil {
		err = api.patchSecret(ctx, secretName, map[string][]byte{stagesFileName: stages})
	}
	if err != nil {
		return err
	}
	return api.deleteStoppedLogPods(ctx, revision, output)
}

var errNoAnswer = errors.New("the cluster does not answer")

// prepareRunningCluster returns the cluster's chain. It fails with errNoAnswer only if the number of cells stays the same.
func (api *API) prepareRunningCluster(ctx context.Context, revision Revision, connect Connector) (*pb.Chain, error) {
	topology, err := api.ReadTopology(ctx, revision.Release)
	if err != nil {
		return nil, err
	}
	pods, err := api.listPods(ctx, revision.Release, pki.RoleLog)
	if err != nil {
		return nil, err
	}
	changesCells := len(revision.Cells) != len(topology.Cells)
	if !changesCells && !slices.ContainsFunc(pods, pod.isLogReady) {
		return nil, fmt.Errorf("%w: no log pod is ready", errNoAnswer)
	}
	adminContext, cancel := context.WithTimeout(ctx, clusterAnswerTimeout)
	defer cancel()
	chain, err := prepareChain(adminContext, revision, topology, connect)
	isTimeout := err != nil && (adminContext.Err() != nil || status.Code(err) == codes.DeadlineExceeded)
	var refusal *client.Error
	switch {
	case isTimeout && changesCells:
		return nil, fmt.Errorf("a change of log.cells from %d to %d needs a leader in every cell: %w", len(topology.Cells), len(revision.Cells), err)
	case isTimeout:
		return nil, fmt.Errorf("%w: %w", errNoAnswer, err)
	case errors.As(err, &refusal) && refusal.Code == pb.CodeUnauthenticated:
		return nil, fmt.Errorf("the cluster refuses admin.token of the Secret %s-admin; store a valid admin token there: %w", revision.Release, err)
	case err != nil:
		return nil, err
	}
	return chain, api.prepareCells(ctx, revision.Release, revision.Cells, chain)
}

// prepareChain changes the chain only after every check has passed.
func prepareChain(ctx context.Context, revision Revision, topology config.Topology, connect Connector) (*pb.Chain, error) {
	admin, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	current, err := control.FetchChain(ctx, admin)
	if err != nil {
		return nil, err
	}
	if len(revision.Cells) < len(topology.Cells) {
		if err := checkCellsAreUnused(ctx, admin, topology, len(revision.Cells)); err != nil {
			return nil, err
		}
	}
	if err := revision.checkSettings(ctx, admin, current); err != nil {
		return nil, err
	}
	update, err := control.UpdateChain(ctx, admin, false, revision.editBeforeRollout)
	return update.After, err
}
