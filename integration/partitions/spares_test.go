package partitions

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
)

// A spare must not replace a member that a busy machine has only delayed.
const replaceAfter = 3 * time.Second

// getZoneByNumber puts the nodes whose names end in the same digit in one zone.
func getZoneByNumber(name string, _ localcluster.Role) string { return "z" + name[len(name)-1:] }

func findNodes(cluster *localcluster.Cluster, names ...string) []*localcluster.Node {
	return slices.DeleteFunc(cluster.ListNodes(), func(node *localcluster.Node) bool { return !slices.Contains(names, node.Name) })
}

func hasVoters(status *pb.CellStatus, names ...string) bool {
	return len(status.Members) == len(names) && !slices.ContainsFunc(status.Members, func(member *pb.MemberStatus) bool {
		return !member.Voter || !member.Active || !slices.Contains(names, member.Name)
	})
}

func waitForVoters(ctx context.Context, cluster *localcluster.Cluster, cell uint32, names ...string) error {
	_, err := waitForCell(ctx, cluster, cell, "the voters "+strings.Join(names, ", "), func(status *pb.CellStatus) bool { return hasVoters(status, names...) })
	return err
}

// Afterwards no address in the topology's cell is that of a member.
func TestSparesReplaceEveryMemberUnderLoad(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t)
	local := bench.Local{Fleet: newFleet(w, 2), Configure: func(options *localcluster.Options) {
		options.SpareCount, options.ReplaceAfter, options.DispatcherCount, options.GetZone = 3, replaceAfter, 1, getZoneByNumber
	}}
	runUnderLoad(t, w, local, func(ctx context.Context, cluster *localcluster.Cluster) error {
		if _, err := waitForCell(ctx, cluster, 0, "three spares", func(status *pb.CellStatus) bool { return len(status.Spares) == 3 }); err != nil {
			return err
		}
		names := []string{"log-0-1", "log-0-2", "log-0-3"}
		for _, index := range []int{2, 0, 1} {
			lost := findNodes(cluster, names[index])[0]
			names[index] = fmt.Sprintf("spare-%d", index+1) // the one in the same zone
			if err := errors.Join(lost.Kill(), waitForVoters(ctx, cluster, 0, names...)); err != nil {
				return err
			}
		}
		// One old member returns, and answers the restarted nodes before they try the spares.
		restarted := slices.Concat(cluster.ListNodes(localcluster.RoleGateway, localcluster.RoleDispatcher, localcluster.RoleWorker), findNodes(cluster, "spare-1"))
		err := errors.Join(
			findNodes(cluster, "log-0-3")[0].Start(), applyToNodes(restarted, (*localcluster.Node).Kill), applyToNodes(restarted, (*localcluster.Node).Start),
			waitForVoters(ctx, cluster, 0, names...), waitForWorkers(ctx, cluster, 2), waitForResults(ctx, cluster, 0))
		if err != nil {
			return err
		}
		status, err := waitForCell(ctx, cluster, 0, "a dispatcher and both gateways", func(status *pb.CellStatus) bool {
			return len(status.Gateways) == 2 && status.Zones["dispatcher-1"] == "z1" && status.Dispatchers == 1
		})
		if err != nil {
			return err
		}
		var text strings.Builder
		if err := control.WriteStatusText(&text, []*pb.CellStatus{status}); err != nil || !strings.Contains(text.String(), "spare-2 was a spare") {
			return errors.Join(err, fmt.Errorf("the status lacks the replacement:\n%s", &text))
		}
		return nil
	})
}

func TestOneSpareJoinsOneOfTwoPartitions(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t)
	local := bench.Local{Fleet: newFleet(w, 1, 1), Configure: func(options *localcluster.Options) {
		options.SpareCount, options.ReplaceAfter, options.PartitionCount = 1, replaceAfter, 2
	}}
	runUnderLoad(t, w, local, func(ctx context.Context, cluster *localcluster.Cluster) error {
		if err := applyToNodes(findNodes(cluster, "log-0-3", "log-1-3"), (*localcluster.Node).Kill); err != nil {
			return err
		}
		listVoters := func(cell uint32, third string) []string {
			return []string{fmt.Sprintf("log-%d-1", cell), fmt.Sprintf("log-%d-2", cell), third}
		}
		var joined uint32
		_, err := waitForCell(ctx, cluster, 0, "the spare, or cell 1 has it", func(status *pb.CellStatus) bool {
			other, err := cluster.Admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: 1})
			if err == nil && hasVoters(other, listVoters(1, "spare-1")...) {
				joined = 1
			}
			return joined == 1 || hasVoters(status, listVoters(0, "spare-1")...)
		})
		if err != nil {
			return err
		}
		// Without its data, the spare returns to the same cell, although the other one lacks a member.
		spare, otherName := findNodes(cluster, "spare-1")[0], fmt.Sprintf("log-%d-3", 1-joined)
		return errors.Join(
			fault.Wipe(spare), spare.Start(), waitForVoters(ctx, cluster, joined, listVoters(joined, "spare-1")...),
			findNodes(cluster, otherName)[0].Start(), waitForVoters(ctx, cluster, 1-joined, listVoters(1-joined, otherName)...),
			waitForResults(ctx, cluster, 0, 1))
	})
}
