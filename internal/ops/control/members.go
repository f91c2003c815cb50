package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

const (
	pollInterval = 500 * time.Millisecond
	callTimeout  = 5 * time.Second
)

// FindCell returns the cell that has a member called name.
func FindCell(cells []*pb.CellStatus, name string) (cell uint32, isFound bool) {
	for _, cellStatus := range cells {
		if slices.ContainsFunc(cellStatus.GetMembers(), func(member *pb.MemberStatus) bool { return member.Name == name }) {
			return cellStatus.Cell, true
		}
	}
	return 0, false
}

// FindReplacementCell returns the cell of oldName, or that of newName if the replacement may have finished.
// isComplete says that cells holds every cell.
func FindReplacementCell(cells []*pb.CellStatus, oldName, newName string, isComplete bool) (uint32, error) {
	oldCell, hasOld := FindCell(cells, oldName)
	newCell, hasNew := FindCell(cells, newName)
	switch {
	case hasOld && hasNew && oldCell != newCell:
		return 0, fmt.Errorf("%q is a member of cell %d, so it cannot replace %q in cell %d", newName, newCell, oldName, oldCell)
	case hasOld:
		return oldCell, nil
	case hasNew && isComplete:
		return newCell, nil
	}
	return 0, fmt.Errorf("no cell with a leader has a member %q", oldName)
}

// ReplaceMember returns once the replacement is done, and calls report whenever
// its progress changes. If ctx ends first, the cell carries on by itself.
func ReplaceMember(ctx context.Context, client pb.MembersClient, request *pb.ReplaceMemberRequest, report func(string)) error {
	var lastText string
	return pollLeader(ctx, func(callContext context.Context) (bool, error) {
		progress, err := client.ReplaceMember(callContext, request)
		isDone := progress.GetPhase() == pb.ReplacementProgress_PHASE_DONE
		text := describeProgress(request, progress)
		if isDone && request.OldName == request.NewName {
			text = fmt.Sprintf("%s is at %s; stop any other process of that name, and delete its data directory", request.NewName, request.NewAddress)
		} else if isDone && lastText == "" { // the cell keeps no record of whom a member has replaced
			text = fmt.Sprintf("nothing to do: %s is already a member of cell %d, and no member is called %s", request.NewName, request.Cell, request.OldName)
		}
		if text != lastText && ctx.Err() == nil && !isPermanent(err) {
			lastText = text
			report(text)
		}
		return isDone, err
	})
}

// CancelReplacement returns once the cell has removed the new member.
func CancelReplacement(ctx context.Context, client pb.MembersClient, request *pb.CancelReplacementRequest) error {
	return pollLeader(ctx, func(callContext context.Context) (bool, error) {
		progress, err := client.CancelReplacement(callContext, request)
		return progress.GetDone(), err
	})
}

// pollLeader repeats call, also through elections, until it reports done.
func pollLeader(ctx context.Context, call func(context.Context) (isDone bool, err error)) error {
	for {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		isDone, err := call(callContext)
		cancel()
		if isDone {
			return nil
		} else if isPermanent(err) && ctx.Err() == nil {
			return errors.New(status.Convert(err).Message())
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return errors.New("interrupted before the change had finished; run the command again to resume")
		}
	}
}

func isPermanent(err error) bool {
	return err != nil && status.Code(err) != codes.Unavailable && status.Code(err) != codes.DeadlineExceeded
}

func describeProgress(request *pb.ReplaceMemberRequest, progress *pb.ReplacementProgress) string {
	switch progress.GetPhase() {
	case pb.ReplacementProgress_PHASE_PROPOSED:
		return fmt.Sprintf("adding %s to cell %d", request.NewName, request.Cell)
	case pb.ReplacementProgress_PHASE_WAITING_FOR_NODE:
		return fmt.Sprintf("waiting for %s to start at %s with an empty data directory", request.NewName, request.NewAddress)
	case pb.ReplacementProgress_PHASE_SENDING_SNAPSHOT:
		return fmt.Sprintf("sending a snapshot: %d of %d MiB", progress.SnapshotSentBytes>>20, progress.SnapshotTotalBytes>>20)
	case pb.ReplacementProgress_PHASE_CATCHING_UP:
		return fmt.Sprintf("catching up: %d entries behind", progress.LagEntries)
	case pb.ReplacementProgress_PHASE_DONE:
		return fmt.Sprintf("%s has replaced %s, which can be stopped and its data directory deleted", request.NewName, request.OldName)
	default:
		return fmt.Sprintf("waiting for cell %d to have a leader", request.Cell)
	}
}

// CheckSafeToStop returns nil if the named log node, gateway or "zone:NAME" can be stopped
// without an outage, and otherwise the reason. Any doubt counts as unsafe.
// cells must hold every cell. A log node and a gateway can share a name, and both are checked then.
func CheckSafeToStop(ctx context.Context, client pb.MembersClient, cells []*pb.CellStatus, name string) error {
	if zone, isZone := strings.CutPrefix(name, ZonePrefix); isZone {
		return checkZoneSafeToStop(ctx, client, cells, zone)
	}
	cell, isMember := FindCell(cells, name)
	if isMember {
		if err := checkQuorum(ctx, client, &pb.CheckSafeToStopRequest{Cell: cell, Name: name}); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(cells, func(cell *pb.CellStatus) bool { return slices.Contains(cell.Gateways, name) }) {
		if isMember || isSpare(cells, name) {
			return nil
		}
		return errors.New("no log node or connected gateway has that name; a worker needs no check, since SIGTERM drains it")
	}
	for _, cell := range cells {
		if !slices.ContainsFunc(cell.Gateways, func(gateway string) bool { return gateway != name && !slices.Contains(cell.SilentGateways, gateway) }) {
			return fmt.Errorf("cell %d has no other gateway", cell.Cell)
		}
	}
	return nil
}

func checkQuorum(ctx context.Context, client pb.MembersClient, request *pb.CheckSafeToStopRequest) error {
	safety, err := client.CheckSafeToStop(ctx, request)
	if err != nil {
		return fmt.Errorf("cell %d did not answer: %s", request.Cell, status.Convert(err).Message())
	}
	if !safety.Safe {
		return fmt.Errorf("cell %d: %s", request.Cell, safety.Reason)
	}
	return nil
}

func isSpare(cells []*pb.CellStatus, name string) bool {
	return slices.ContainsFunc(cells, func(cell *pb.CellStatus) bool {
		return slices.ContainsFunc(cell.Spares, func(spare *pb.SpareStatus) bool { return spare.Name == name })
	})
}
