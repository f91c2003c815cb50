package audit

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
)

func TestPromisesHoldWhileCellsAreAdded(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		auditCluster(t, random, setup{intercept: delayItem, hasAborts: true}, (*harness).addCells)
	})
}

// addCells adds two cells, so that some keys have three owners, and then kills every node.
func (h *harness) addCells(random *rand.Rand) {
	for range 2 {
		require.NoError(h.t, h.cluster.StartNewCell(h.newTimeoutContext()))
		h.addCellUnderFaults(random)
	}
	require.NoError(h.t, killEveryNode(h, nil, func() {}))
	require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
	time.Sleep(minFaultTime)
}

// fenceInterceptor passes the calls that make a cell log a fence to intercept.
type fenceInterceptor struct {
	grpc.ClientConnInterface
	intercept func(cell int, invoke func() error) error
}

func (i fenceInterceptor) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	invoke := func() error { return i.ClientConnInterface.Invoke(ctx, method, request, reply, options...) }
	change, isChange := request.(*pb.ApplyChainRequest)
	if !isChange || change.DryRun || change.Chain.CountActiveAddedCells() < len(change.Chain.AddedCells) {
		return invoke()
	}
	return i.intercept(int(change.Cell), invoke)
}

// addCellUnderFaults ends the command after each cell's fence. The second gateway is stale then, and the cell's leader fails.
func (h *harness) addCellUnderFaults(random *rand.Rand) {
	node, err := config.LoadNode(h.cluster.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(h.t, err)
	admin, err := client.Dial(h.newTimeoutContext(), client.Config{Addresses: []string{h.cluster.URL}, Token: h.cluster.AdminToken})
	require.NoError(h.t, err)
	defer admin.Close()
	staleGateway, fenceCount := h.cluster.ListNodes(localcluster.RoleGateway)[1], 0
	h.waitUntil("the cell is added", func() bool {
		ctx, endCommand := context.WithCancel(h.newTimeoutContext())
		defer endCommand()
		conn := fenceInterceptor{admin.Conn(), func(cell int, invoke func() error) error {
			leader, leaderFault := h.findLeader(cell), drawElement(random, listProcessFaults()...)
			h.t.Logf("%v: fence cell %d, and %s %s", h.getTime().Round(time.Millisecond), cell, leaderFault.name, leader.Name)
			var faults sync.WaitGroup
			var faultError error
			require.NoError(h.t, pauseNode(h, staleGateway, func() {
				time.Sleep(urgentDeadline) // calls wait in its sockets
				if invoke() == nil {
					fenceCount++
				}
				endCommand()
				faults.Go(func() { faultError = leaderFault.inject(h, leader, func() { time.Sleep(minFaultTime) }) })
			}))
			faults.Wait()
			require.NoError(h.t, faultError)
			return ctx.Err()
		}}
		err := control.AddCell(ctx, conn, node.Cells, func(string) {})
		require.NoError(h.t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		return err == nil
	})
	require.Positive(h.t, fenceCount)
	for cell := range node.Cells {
		activeCount, err := control.FetchCellCount(h.newTimeoutContext(), admin.Admin(), uint32(cell))
		require.NoError(h.t, err)
		require.Len(h.t, node.Cells, int(activeCount))
	}
}
