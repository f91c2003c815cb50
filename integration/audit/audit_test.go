package audit

import (
	"cmp"
	"context"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// chainLength is the number of stages in auditCluster.
const chainLength = 6

var (
	seeds             = flag.String("seeds", "1", "comma-separated seeds, each of which selects a chain, traffic and faults")
	roundCount        = flag.Int("rounds", 1, "how many times each kind of fault is injected")
	sessionRate       = flag.Int("rate", 100, "client sessions per second")
	cellCount         = flag.Int("cells", 1, "number of cells")
	dispatcherCount   = flag.Int("dispatchers", 0, "number of dedicated dispatchers")
	backgroundRate    = flag.Int("background-rate", 0, "if not 0, the streams with a long deadline have class background and this max_rate")
	maxExtraFaultTime = flag.Duration("extra-fault-time", 400*time.Millisecond, "the most by which a fault outlasts the minimum")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) { auditCluster(t, random, setup{}, (*harness).injectFaults) })
}

func TestPromisesHoldWithSlots(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		slotCount := 2 + random.IntN(3)
		auditCluster(t, random, setup{slotCount: slotCount, replicasPerCell: 2 * slotCount, hasAborts: true}, (*harness).injectFaults)
	})
}

func TestPromisesHoldWithRoutesAndCancellations(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		s := setup{routes: map[string][]int{}, hasAborts: true}
		for _, stream := range []string{streamUrgent, streamExpiring} {
			s.routes[stream] = slices.Sorted(slices.Values(random.Perm(chainLength)[:2+random.IntN(3)]))
		}
		t.Logf("routes: %v", s.routes)
		auditCluster(t, random, s, (*harness).injectFaults)
	})
}

// coresPerAudit is the CPU share of an audit with traffic. Its sessions run in the same process as every
// cluster's relay, so too many audits delay the messages between nodes for longer than an election timeout.
const coresPerAudit = 10

var auditSemaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerAudit))

func runForEachSeed(t *testing.T, test func(*testing.T, *rand.Rand)) {
	t.Parallel()
	for text := range strings.SplitSeq(*seeds, ",") {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
		t.Run("seed="+text, func(t *testing.T) {
			t.Parallel()
			auditSemaphore <- struct{}{}
			t.Cleanup(func() { <-auditSemaphore }) // after the cluster has stopped
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// auditCluster adds a random chain to s, and checks the record of a run in which
// injectRound is called once per round.
func auditCluster(t *testing.T, random *rand.Rand, s setup, injectRound func(*harness, *rand.Rand)) {
	modes := []string{modeNone, modeTransactional, modeTransactional, modeIdempotent, modeAtMostOnce, drawElement(random, modeNone, modeIdempotent, modeAtMostOnce)}
	random.Shuffle(len(modes), func(i, j int) { modes[i], modes[j] = modes[j], modes[i] })
	t.Logf("chain: %v", modes)
	s.modes, s.cellCount, s.replicasPerCell, s.stageTimeout = modes, *cellCount, cmp.Or(s.replicasPerCell, 2), 3*time.Second
	s.dispatcherCount = *dispatcherCount
	h := startHarness(t, s)
	recorded := h.recordRun(random, len(modes), injectRound)
	checkCoverage(t, h.reportViolations(recorded, modes))
	if !t.Failed() {
		checkRulesCanFail(t, recorded, modes)
	}
}

// recordRun injects the faults under traffic, then reads every key and the feeds.
func (h *harness) recordRun(random *rand.Rand, stageCount int, injectRound func(*harness, *rand.Rand)) record {
	sdk, admin := h.dialSDK(h.cluster.Token), h.dialSDK(h.cluster.AdminToken)
	ctx, cancel := context.WithCancel(h.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for cell := range *cellCount {
		// The sink acknowledges nothing, so the feed must keep even expired effects.
		_, err := admin.Feed(cell).RegisterSink(h.newTimeoutContext(), "audit")
		require.NoError(h.t, err)
		load.Go(func() {
			h.readFeed(ctx, admin, cell, math.MaxUint64, func(r *record, e effect) { r.followedEffects = append(r.followedEffects, e) })
		})
	}
	trafficRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	load.Go(func() { h.runTraffic(ctx, sdk, trafficRandom, stageCount, *sessionRate) })
	time.Sleep(time.Second)
	for range *roundCount {
		injectRound(h, random)
	}
	cancel()
	load.Wait()
	h.readEveryKey()
	h.checkExits()
	for cell := range admin.CountCells() {
		h.readFinalFeed(admin, cell)
		h.waitUntilIdle(cell)
	}
	return h.getRecord()
}

// readEveryKey also requires that each key with a short retention does expire.
func (h *harness) readEveryKey() {
	names := map[keyName]bool{}
	for _, sent := range h.getRecord().attempts {
		if sent.expectedCode == "" {
			names[sent.keyName] = true
		}
	}
	// One timeout ends the reads. An earlier failure must not, or the record would lack outcomes.
	hadFailed := h.t.Failed()
	var readers errgroup.Group
	readers.SetLimit(32)
	for name := range names {
		readers.Go(func() error {
			h.waitUntil(name.key+" expires", func() bool {
				return h.t.Failed() != hadFailed || h.readOutcome(name).httpCode == http.StatusNotFound || name.stream != streamExpiring
			})
			return nil
		})
	}
	_ = readers.Wait() // no reader returns an error
}

func (h *harness) readFinalFeed(admin *client.Client, cell int) {
	ctx := h.newTimeoutContext()
	status, err := admin.Feed(cell).GetStatus(ctx)
	require.NoError(h.t, err)
	h.readFeed(ctx, admin, cell, status.EndOffset, func(r *record, e effect) { r.finalEffects = append(r.finalEffects, e) })
}

// waitUntilIdle requires every counter of work in progress to return to zero.
func (h *harness) waitUntilIdle(cell int) {
	ctx := h.newTimeoutContext()
	h.waitUntil("the leader counts no unfinished, queued or running request", func() bool {
		status, err := h.cluster.Admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: uint32(cell)})
		return err == nil && status.UnfinishedRequests == 0 && status.UnfinishedBytes == 0 &&
			!slices.ContainsFunc(status.Stages, func(stage *pb.StageStatus) bool { return stage.Queued > 0 || stage.Running > 0 })
	})
}

func (h *harness) reportViolations(recorded record, modes []string) *auditor {
	result := auditRecord(recorded, modes)
	h.reportMessages(result)
	return result
}

func (h *harness) reportMessages(result *auditor) {
	for rule, messages := range result.violations {
		h.t.Errorf("%d violations of the rule %q:\n%s", len(messages), rule, strings.Join(messages[:min(len(messages), 5)], "\n"))
	}
}

// checkCoverage fails a run that had too few faults, or too few successes, to prove anything.
func checkCoverage(t *testing.T, result *auditor) {
	counts := map[string]int{}
	for _, current := range result.attempts {
		counts[strings.TrimSpace(current.Status+" "+current.Error.Code)]++
		if current.isOutcome() {
			counts["late="+strconv.FormatBool(current.Late)]++
		}
		if current.stream == streamBulkFailLate && current.Status == "succeeded" {
			counts["succeeded in "+streamBulkFailLate]++
		}
		if current.isMarked && !current.isGet && !current.followsAnswer && current.RequestID != "" {
			counts["resolved resend"]++
		}
	}
	t.Logf("%d attempts, %d request IDs, %d executions, %d effects", len(result.attempts), len(result.requests), len(result.executions), len(result.finalEffects))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%7d %s", counts[name], name)
	}
	expected := []string{
		"succeeded", "accepted", "failed stage_error", "refused unavailable", "error conflict", "error not_found",
		"error invalid_request", "late=true", "late=false", "resolved resend",
	}
	if result.hasAborts {
		expected = append(expected, "failed cancelled", "failed deadline_exceeded", "succeeded in "+streamBulkFailLate)
	}
	for _, name := range expected {
		if counts[name] == 0 {
			t.Errorf("no attempt ended as %q", name)
		}
	}
}
