package cell

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/protocol/wire"
)

const (
	maxTimelinePageBytes = 2 << 20
	// rejoinTime is how long after an election a joining gateway is
	// taken to have served the previous leader, which is no event.
	rejoinTime = 2 * time.Second
)

// recordTimeline logs one interval per wall-clock second, beside the event loop.
func (l *leader) recordTimeline() {
	chain := l.publishedTable.Load().Chain
	members, gateways := l.node.describeMembers(), l.node.describeGateways()
	l.post(func() {
		l.timeline.RecordEvent(pb.EventKind_EVENT_KIND_ELECTION, fmt.Sprintf(
			"%s became the leader in term %d, with %d unfinished requests", l.node.name, l.term, l.core.CountUnfinishedRequests()))
	})
	for {
		second := time.Now().Truncate(time.Second)
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(time.Until(second.Add(time.Second))):
		}
		nextMembers, nextGateways := l.node.describeMembers(), l.node.describeGateways()
		l.post(func() {
			if l.chain != chain {
				l.timeline.RecordEvent(pb.EventKind_EVENT_KIND_CONFIG, timeline.DescribeChainChange(chain, l.chain))
			}
			if l.now-l.startedAt > rejoinTime {
				l.timeline.RecordStateChanges(pb.EventKind_EVENT_KIND_MEMBER, members, nextMembers)
				l.timeline.RecordStateChanges(pb.EventKind_EVENT_KIND_GATEWAY, gateways, nextGateways)
			}
			chain, members, gateways = l.chain, nextMembers, nextGateways
			interval := l.timeline.CloseInterval(second.Unix(), l.core.ListStageStatus())
			interval.CellCount, interval.Partition = uint32(l.node.identity.countCells(l.chain)), uint32(l.node.identity.getPartition())
			l.timeline.SetCostModel(l.core.GetCostModel())
			if !l.core.IsCoordinator() {
				interval.Stages = nil // the cells of a partition share the stages
			}
			l.logInterval(interval)
		})
	}
}

func (l *leader) logInterval(interval *pb.Interval) {
	data, err := proto.Marshal(interval)
	if err != nil {
		l.node.logger.Error("cannot encode a timeline interval", "error", err)
		return
	}
	entry := l.proposals.open(l.now, len(data)).entry
	entry.History = append(entry.History, &wire.HistoryRecord{UnixSecond: interval.UnixS, Data: data})
}

func (n *Node) describeMembers() map[string]string {
	states := map[string]string{}
	for _, member := range n.log.Status().Members {
		switch {
		case !member.Active:
			states[member.Name] = "is unreachable"
		case member.Voter:
			states[member.Name] = "is a voter"
		default:
			states[member.Name] = "is catching up"
		}
	}
	return states
}

func (n *Node) describeGateways() map[string]string {
	states := map[string]string{}
	for _, name := range n.peers.listGateways() {
		states[name] = "connected"
	}
	return states
}

func (l *leader) recordCompletion(r *request, outcome *wire.Item) {
	l.timeline.RecordCompletion(timeline.Completion{
		Stream: r.Stream, SizeBytes: r.SizeBytes, Type: r.Type, Latency: l.now - r.dueAt + r.deadline, Deadline: r.deadline, IsLate: r.isLate,
		Timings: l.timings[:wire.UnpackTimings(l.timings[:], r.OmitParallelTimings(outcome.Timings))], Route: r.Route, Failure: outcome.Failure, BacklogTime: r.computeBacklogTime(),
	})
}

// recordRefusals files a report that an outage delayed under its own second.
func (l *leader) recordRefusals(reports []*wire.RefusalReport) {
	for _, report := range reports {
		l.countRefusals(report)
		if age := wire.FromMicroseconds(report.AgeUs); age >= time.Second {
			l.logInterval(&pb.Interval{UnixS: time.Now().Add(-age).Unix(), Streams: report.Streams})
			continue
		}
		for _, refusals := range report.Streams {
			if int(refusals.Stream) < len(l.chain.Streams) {
				l.timeline.RecordRefusals(refusals)
			}
		}
	}
}

func (l *leader) countRefusals(report *wire.RefusalReport) {
	for _, refusals := range report.Streams {
		if int(refusals.Stream) >= len(l.streamStatus) {
			continue
		}
		for _, count := range refusals.Refused {
			l.streamStatus[refusals.Stream].Refused += count
		}
	}
}

// timelineService serves pb.Timeline to gateways, which have checked the token.
type timelineService struct {
	pb.UnimplementedTimelineServer
	node *Node
}

func (s *timelineService) ReadTimeline(_ context.Context, request *pb.ReadTimelineRequest) (*pb.TimelinePage, error) {
	if request.ToUnixS <= max(request.FromUnixS, 0) {
		return &pb.TimelinePage{}, nil
	}
	records, err := s.node.ledger.ReadHistory(max(request.FromUnixS, 0), request.ToUnixS-1, maxTimelinePageBytes)
	if err != nil {
		return nil, err
	}
	return timeline.DecodePage(records, maxTimelinePageBytes)
}
