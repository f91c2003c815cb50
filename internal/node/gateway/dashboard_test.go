package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/sys/testwait"
)

// incident changes what a fakeCell reports. Its zero value is a healthy cell.
type incident struct {
	// changeInterval is applied to the last 10 s.
	changeInterval func(*pb.Interval)
	changeStatus   func(*pb.CellStatus)
	// isSlow leaves calls without an answer.
	isSlow bool
}

func (c *fakeCell) setIncident(next incident) { c.update(func() { c.incident = next }) }

func (c *fakeCell) readIncident(ctx context.Context) (current incident, chain *pb.Chain, err error) {
	c.update(func() { current, chain = c.incident, c.chain })
	if current.isSlow {
		<-ctx.Done()
	}
	return current, chain, ctx.Err()
}

func (c *fakeCell) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.CellStatus, error) {
	current, chain, err := c.readIncident(ctx)
	status := &pb.CellStatus{Cell: uint32(c.index), Leader: "log-1", UptimeUs: 3600e6}
	for _, name := range []string{"log-1", "log-2", "log-3"} {
		status.Members = append(status.Members, &pb.MemberStatus{Name: name, Voter: true, Active: true})
	}
	for _, stage := range chain.Stages {
		status.Stages = append(status.Stages, &pb.StageStatus{
			Name: stage.Name, Dispatcher: "log-2", Workers: 4, DesiredReplicas: 4, Queued: 7,
			Shards: []*pb.ShardStatus{{Name: "log-2", IsActive: true, IsResponsive: true, Workers: 4}, {Name: "log-3", IsResponsive: true}},
		})
	}
	if current.changeStatus != nil {
		current.changeStatus(status)
	}
	return status, err
}

// newRequestSums returns count requests that each wait for indexQueueMs at stage index.
func newRequestSums(count, indexQueueMs uint64) *pb.RequestSums {
	return &pb.RequestSums{
		Count: count, LatencyUs: count * (12 + indexQueueMs) * 1000,
		QueueUs: []uint64{count * 1000, count * indexQueueMs * 1000}, RunUs: []uint64{count * 5000, count * 5000},
	}
}

// maxEarlierStreamCount limits the streams with traffic before the last 10 seconds. Under the race detector
// on a busy machine, 120 seconds of 400 streams take longer to encode and decode than cellReadTimeout.
const maxEarlierStreamCount = 2

// ReadTimeline reports 100 requests a second for each stream.
func (c *fakeCell) ReadTimeline(ctx context.Context, request *pb.ReadTimelineRequest) (*pb.TimelinePage, error) {
	current, chain, err := c.readIncident(ctx)
	page := &pb.TimelinePage{}
	for second := request.FromUnixS; second < request.ToUnixS; second++ {
		interval := &pb.Interval{UnixS: second, Closed: true}
		for range chain.Stages {
			interval.Stages = append(interval.Stages, &pb.StageInterval{
				Workers: 4, DesiredReplicas: 4, Queued: 7, Batches: 10, Items: 130, BusyUs: 2e6, QueueUs: 130_000, RunUs: 650_000,
			})
		}
		isRecent := second >= request.ToUnixS-10
		streamCount := len(chain.Streams)
		if !isRecent {
			streamCount = min(streamCount, maxEarlierStreamCount)
		}
		for index := range streamCount {
			interval.Streams = append(interval.Streams, &pb.StreamInterval{
				Stream: uint32(index), Accepted: 100, OnTime: newRequestSums(100, 1), DeadlineUseCounts: []uint64{0, 100},
			})
		}
		if current.changeInterval != nil && isRecent {
			current.changeInterval(interval)
		}
		page.Intervals = append(page.Intervals, interval)
	}
	return page, err
}

// floodSecondStream makes team-b offer 7 times its rate, which delays team-a at stage index
// and raises the desired replicas of every stage.
func floodSecondStream(interval *pb.Interval) {
	victim, flood := interval.Streams[0], interval.Streams[1]
	victim.OnTime, victim.Late = newRequestSums(90, 1), newRequestSums(10, 80)
	flood.Refused = map[string]uint64{pb.CodeOverloaded: 600}
	interval.Stages[0].DesiredReplicas, interval.Stages[1].DesiredReplicas = 12, 16
	interval.Events = []*pb.Event{{Kind: pb.EventKind_EVENT_KIND_CONFIG, Message: "stream team-b changed", Count: 1}}
}

// startReservedCluster returns a cluster whose streams have reserved what they offer.
func startReservedCluster(t *testing.T, cellCount int) *testCluster {
	cluster := startCluster(t, cellCount)
	cluster.cell.changeChain(func(chain *pb.Chain) {
		for _, stream := range chain.Streams {
			stream.ReservedRate = float64(100 * cellCount)
		}
	})
	return cluster
}

func TestTeamSeesOnlyItsOwnStreams(t *testing.T) {
	cluster := startReservedCluster(t, 2)
	cluster.cell.setIncident(incident{changeInterval: floodSecondStream})
	g := cluster.startGateway(Options{})
	read := func(path, token string, statusCode int) string {
		return g.send(http.MethodGet, path, token, "", nil).expect(t, statusCode, "").body
	}
	for _, path := range []string{"/v1/overview", "/v1/explanation?stream=team-a"} {
		read(path, "", 401)
		require.NotContains(t, read(path, teamToken, 200), "team-b")
		require.NotContains(t, read(path, teamToken, 200), pb.CodeOverloaded)
		require.Contains(t, read(path, adminToken, 200), "stream team-b changed")
	}
	require.Contains(t, read("/v1/overview", teamToken, 200), `"offered_rate":200,`)
	require.Contains(t, read("/v1/explanation?stream=team-a", teamToken, 200), "A stream of another team was above its reservation")
	read("/v1/explanation?stream=team-b", teamToken, 404)
	read("/v1/explanation?stream=absent", adminToken, 404)
	require.Contains(t, read("/v1/explanation?stream=team-a&utc_offset_s=east", teamToken, 400), "utc_offset_s")
	require.Contains(t, read("/v1/explanation?stream=team-a&utc_offset_s=19800", teamToken, 200), "+0530")
}

func TestLastStatusOfACellExpiresWithoutViewers(t *testing.T) {
	cluster := startReservedCluster(t, 1)
	g := cluster.startGateway(Options{})
	// readAfterGap reads as if the previous reading were gapSeconds old.
	readAfterGap := func(gapSeconds int64) timeline.CellReading {
		g.snapshots.expiresAt, g.snapshots.toSecond = time.Time{}, time.Now().Unix()-gapSeconds
		cells, _ := g.takeSnapshot(t.Context())
		return cells[0]
	}
	testwait.Until(t, "the leader answers", func() bool { return readAfterGap(0).Status != nil })
	cluster.cell.electLeader(-1)
	reading := readAfterGap(0)
	require.Nil(t, reading.Status)
	require.NotNil(t, reading.LastStatus)
	require.Nil(t, readAfterGap(2*maxSnapshotGap).LastStatus)
}
