package bench

import (
	"context"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/rawio"
)

const (
	// senderRate is the mean rate for one sender goroutine and its SDK client. It
	// leaves each of them idle for most of the time, so that bursts cause no lag.
	senderRate = 100_000
	// minSleep bounds a sender's wake-ups. It is half of the SDK's batch interval.
	minSleep = 250 * time.Microsecond
	// maxSleep bounds how long a sender takes to notice cancellation.
	maxSleep     = 50 * time.Millisecond
	dialTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Shard selects the part of a workload's arrivals that one load generator sends.
type Shard struct{ Index, Count int }

// ParseShard parses "I/N".
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count {
		return Shard{}, fmt.Errorf("expected I/N with I from 0 to N-1, got %q", text)
	}
	return Shard{int(index), int(count)}, nil
}

// generator sends a workload's arrivals on an open loop and records every
// answer. A slow cluster never delays a send.
type generator struct {
	workload *workload.Workload
	// routes is indexed by stream.
	routes []route.Set
	// stageIndexes is the last result of getStageIndexes.
	stageIndexes atomic.Pointer[[]int]
	shard        Shard
	// keyPrefix is unique to the run and the shard.
	keyPrefix string
	history   *history.Writer
	clients   []*client.Client
	// start is the start of warm-up and the origin of all recorded times.
	start time.Time
	// extended is workload with the longest overtime, which endOfOvertime cuts short.
	extended      *workload.Workload
	endOfOvertime Latch
	// lastStreamStart is nil if every stream sends from the start.
	lastStreamStart *Latch

	counters     counters
	disturbances *disturbances
	// openRequests counts the submissions that have no final answer yet.
	openRequests atomic.Int64
	// isClosing stops calls from being repeated.
	isClosing atomic.Bool

	acceptMutex sync.Mutex
	idRanges    idRanges
	// lastAcceptedAt is the latest arrival time of an accepted request.
	lastAcceptedAt time.Duration
}

// counters feed the progress display; the report is computed from the history.
type counters struct {
	sent, onTime, late, failed, refused atomic.Int64
}

// dialClients connects one client for each sender. Every shard of a run gets
// the same sender count, which the division of arrivals relies on.
func dialClients(ctx context.Context, config client.Config, w *workload.Workload, shard Shard) ([]*client.Client, error) {
	var clients []*client.Client
	for range max(1, int(math.Round(w.ComputeTotalRate()/float64(shard.Count)/senderRate))) {
		connected, err := dialClient(ctx, config)
		if err != nil {
			closeClients(clients)
			return nil, fmt.Errorf("connect to the gateways: %w", err)
		}
		clients = append(clients, connected)
	}
	return clients, nil
}

func dialClient(ctx context.Context, config client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return client.Dial(ctx, config)
}

func closeClients(clients []*client.Client) {
	for _, c := range clients {
		c.Close()
	}
}

func (g *generator) formatKey(documentID uint64) string {
	key := append(make([]byte, 0, 64), g.keyPrefix...)
	return string(strconv.AppendUint(key, documentID, 10))
}

func (g *generator) getElapsed() time.Duration { return time.Since(g.start) }

// runSenders calls send once for each client, with that client's arrivals.
func (g *generator) runSenders(send func(*client.Client, iter.Seq[workload.Arrival]) error) error {
	var senders errgroup.Group
	count := len(g.clients)
	for index, c := range g.clients {
		senders.Go(func() error { return send(c, g.listArrivals(g.shard.Index*count+index, g.shard.Count*count)) })
	}
	return senders.Wait()
}

func (g *generator) listArrivals(senderIndex, senderCount int) iter.Seq[workload.Arrival] {
	return func(yield func(workload.Arrival) bool) {
		arrivals, end := g.extended.NewArrivals(senderIndex, senderCount), g.workload.End()
		for arrival, ok := arrivals.Next(); ok && (arrival.At < end || g.endOfOvertime.isBeforeRelease(arrival.At)); arrival, ok = arrivals.Next() {
			isWithheld := g.lastStreamStart != nil && arrival.Stream == len(g.workload.Streams)-1 && g.lastStreamStart.isBeforeRelease(arrival.At)
			if !isWithheld && !yield(arrival) {
				return
			}
		}
	}
}

func (g *generator) recordAccept(arrival workload.Arrival, id *pb.RequestID) {
	g.acceptMutex.Lock()
	defer g.acceptMutex.Unlock()
	g.idRanges.add(id.GetCell(), idPosition{id.GetTerm(), id.GetSequence()})
	g.lastAcceptedAt = max(g.lastAcceptedAt, arrival.At)
}

// waitForAccept returns once a request that is sent from now on is accepted, or ctx ends.
func (g *generator) waitForAccept(ctx context.Context) {
	now := g.getElapsed()
	waitUntil(ctx, func() bool {
		g.acceptMutex.Lock()
		defer g.acceptMutex.Unlock()
		return g.lastAcceptedAt >= now
	})
}

// sendArrivals returns after the last arrival, or when ctx ends.
func (g *generator) sendArrivals(ctx context.Context) error {
	return g.runSenders(func(c *client.Client, arrivals iter.Seq[workload.Arrival]) error {
		timer, err := rawio.NewTimer() // time.Sleep would round up to a millisecond
		if err != nil {
			return err
		}
		defer func() { _ = timer.Close() }()
		for arrival := range arrivals {
			now := g.getElapsed()
			for ; now < arrival.At && ctx.Err() == nil; now = g.getElapsed() {
				if err := timer.SleepUntil(g.start.Add(min(max(arrival.At, now+minSleep), now+maxSleep))); err != nil {
					return err
				}
			}
			if ctx.Err() != nil {
				break
			}
			g.submit(c, arrival, now-arrival.At)
		}
		return ctx.Err()
	})
}

func (g *generator) submit(c *client.Client, arrival workload.Arrival, lag time.Duration) {
	stream := &g.workload.Streams[arrival.Stream]
	record := history.Submission{
		DocumentId:  arrival.ID,
		Stream:      uint32(arrival.Stream),
		ScheduledUs: arrival.At.Microseconds(),
		DeadlineUs:  stream.Deadline().Microseconds(),
		SizeBytes:   arrival.SizeBytes,
		LagUs:       lag.Microseconds(),
	}
	visited := g.workload.ApplySkips(g.routes[arrival.Stream], arrival.ID, arrival.Type)
	record.SkippedStages = uint32(g.routes[arrival.Stream] &^ visited)
	if stage, _ := g.workload.FindPoisonStage(arrival.ID); stage >= 0 && visited.Contains(stage) {
		record.PoisonStage = new(uint32(stage))
	}
	if split, join := g.workload.FindSplit(); split >= 0 && visited.Contains(split) && join > split+1 {
		record.PartCount, record.PartStages = uint32(g.workload.CountParts(split, arrival.ID, arrival.Type)), 1<<join-2<<split
	}
	g.history.RecordSubmission(&record)
	g.counters.sent.Add(1)
	g.openRequests.Add(1)
	first := &submission{call{generator: g, client: c, arrival: arrival, kind: history.CallKind_CALL_KIND_SUBMIT, startedAt: arrival.At}}
	c.SubmitAsync(first.buildRequest(), first)
}

// buildRequest returns the same content for every call about one arrival.
func (c *call) buildRequest() client.Request {
	g := c.generator
	request := client.Request{
		Stream:    g.workload.Streams[c.arrival.Stream].Name,
		Key:       g.formatKey(c.arrival.ID),
		StartedAt: g.start.Add(c.arrival.At),
	}
	if c.kind != history.CallKind_CALL_KIND_GET {
		request.Payload = simstage.EncodePayload(c.arrival.ID, g.workload.PayloadBytes)
		request.SizeBytes, request.Type = c.arrival.SizeBytes, c.arrival.Type
	}
	return request
}

// close answers the calls that are still open, after which nothing is recorded.
func (g *generator) close() {
	g.isClosing.Store(true)
	closeClients(g.clients)
}

// waitUntil reports whether condition became true before ctx ended.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !sleepUntil(ctx, time.Now().Add(pollInterval)) {
			return false
		}
	}
	return true
}

// sleepUntil reports whether ctx lasted until instant.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(instant)):
		return true
	}
}
