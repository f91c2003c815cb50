package pgsink

import (
	"context"
	"io"
	"log/slog"
	"math"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

const effectsPerRequest = 2

const testWorkload = `{
  "name": "sink", "seed": 1, "warmup_s": 1, "duration_s": 1, "payload_bytes": 64, "noise": {},
  "stages": [
    {"name": "scan", "effect": "transactional", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}},
    {"name": "index", "effect": "idempotent", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}},
    {"name": "audit", "effect": "transactional", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}}],
  "streams": [{"name": "team", "rate": 1000, "deadline_ms": 500, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1}}]
}`

// system is a cluster, a database and a client with the admin token.
type system struct {
	t        testing.TB
	cluster  *localcluster.Cluster
	database *database
	admin    *client.Client
	client   *client.Client
	// nextKey is the number of requests started.
	nextKey atomic.Uint64
}

func startSystem(t *testing.T, retention time.Duration) *system {
	if testing.Short() {
		t.Skip("starts a cluster and a database")
	}
	s := &system{t: t, database: startDatabase(t)}
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.Chain.Streams[0].RetentionUs = retention.Microseconds()
	s.cluster = clustertest.Start(t, options)
	s.admin, s.client = s.dial(s.cluster.AdminToken), s.dial(s.cluster.Token)
	s.database.openAuditedTable()
	return s
}

func (s *system) dial(token string) *client.Client {
	connection, err := client.Dial(s.t.Context(), s.cluster.NewClientConfig(token))
	require.NoError(s.t, err)
	s.t.Cleanup(connection.Close)
	return connection
}

// submitRequest resends a new key until it has succeeded.
func (s *system) submitRequest() {
	number := s.nextKey.Add(1)
	request := client.Request{Stream: "team", Key: strconv.FormatUint(number, 10), Type: "pdf", Payload: simstage.EncodePayload(number, 64)}
	for s.t.Context().Err() == nil {
		answer, err := s.client.Submit(s.t.Context(), request)
		switch answer.Status {
		case client.StatusSucceeded:
			return
		case client.StatusFailed, client.StatusError:
			s.t.Errorf("request %s: %v", request.Key, err)
			return
		default:
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (s *system) newCommand(arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--url", strings.Join(s.cluster.ListGatewayURLs(), ","), "--token", s.cluster.AdminToken)
	return exec.CommandContext(s.t.Context(), clustertest.BuildBinary(s.t), append([]string{"sink"}, arguments...)...)
}

// sinkLog forwards a sink's log, and records the end of its startup.
type sinkLog struct {
	output     io.Writer
	hasStarted atomic.Bool
}

func (l *sinkLog) Write(lines []byte) (int, error) {
	if strings.Contains(string(lines), "copying effects") {
		l.hasStarted.Store(true)
	}
	return l.output.Write(lines)
}

func (s *system) startSinkProcess() *exec.Cmd {
	command := s.newCommand("postgres", "--database-url", s.database.url)
	command.Stderr = &sinkLog{output: s.t.Output()}
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
	return command
}

func (s *system) killSinkProcess(command *exec.Cmd) {
	require.NoError(s.t, command.Process.Kill())
	if _ = command.Wait(); command.ProcessState.Exited() {
		s.t.Fatalf("the sink had exited by itself: %v", command.ProcessState)
	}
}

func (s *system) waitForMoreRows() {
	s.t.Helper()
	rowCount := s.database.countRows("audit")
	testwait.Until(s.t, "the sink has stored more effects", func() bool { return s.database.countRows("audit") > rowCount+50 })
}

func TestEachEffectIsStoredOnceWhileSinksLeaderAndDatabaseCrash(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	var isStopped atomic.Bool
	var submitters sync.WaitGroup
	t.Cleanup(submitters.Wait)
	for range 8 {
		submitters.Go(func() {
			for !isStopped.Load() && t.Context().Err() == nil {
				s.submitRequest()
			}
		})
	}
	sinks := []*exec.Cmd{s.startSinkProcess(), s.startSinkProcess()}
	for round := range 6 {
		s.waitForMoreRows()
		if round == 2 { // a sink exits if the database is down at its start
			testwait.Until(t, "the other sink has started", sinks[1].Stderr.(*sinkLog).hasStarted.Load)
		}
		s.killSinkProcess(sinks[round%2])
		if round%3 == 1 {
			leader, err := s.cluster.FindLeader(t.Context(), 0)
			require.NoError(t, err)
			require.NoError(t, leader.Kill())
			s.waitForMoreRows()
			require.NoError(t, leader.Start())
			require.NoError(t, s.cluster.WaitUntilServing(t.Context()))
		} else if round == 2 {
			s.database.crash()
			s.database.start()
		}
		sinks[round%2] = s.startSinkProcess()
	}
	s.waitForMoreRows()
	isStopped.Store(true)
	submitters.Wait()

	effectCount := effectsPerRequest * int(s.nextKey.Load())
	testwait.Until(t, "the sink has acknowledged the whole feed", func() bool {
		feed, err := s.admin.Feed(0).GetStatus(t.Context())
		require.NoError(t, err)
		return feed.FindSink("postgres").GetOffset() == feed.EndOffset
	})
	s.database.expectOffsets(effectCount)
	if distinctCount := s.database.countRows("(SELECT DISTINCT key, stage FROM audit) AS pairs"); distinctCount != effectCount {
		t.Fatalf("%d distinct effects, expected %d", distinctCount, effectCount)
	}
	for _, sink := range sinks {
		s.killSinkProcess(sink)
	}
}

func TestFeedWaitsForASinkAndReportsAGapAfterItsRemoval(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Second)
	feed := s.admin.Feed(0)
	options := Options{Name: "slow", DatabaseURL: s.database.url, Table: "vireo_effects", Logger: slog.New(slog.DiscardHandler)}
	registered, err := feed.RegisterSink(t.Context(), options.Name)
	require.NoError(t, err)
	s.submitRequest()
	testwait.Until(t, "the outcome has expired", func() bool {
		answer, _ := s.client.Get(t.Context(), client.Request{Stream: "team", Key: "1"})
		return answer.Status == client.StatusError
	})
	ctx, stop := context.WithCancel(t.Context())
	results := make(chan error)
	go func() { results <- Run(ctx, s.admin, options) }()
	testwait.Until(t, "the sink has stored the old effects", func() bool { return s.database.countRows("audit") == effectsPerRequest })
	stop()
	require.NoError(t, <-results)
	secondTable := options
	secondTable.Table = "second"
	require.ErrorContains(t, Run(t.Context(), s.admin, secondTable), "its own --name", "it would release effects that the first table lacks")

	s.submitRequest()
	var stages []string
	for effect, err := range feed.ReadRange(t.Context(), effectsPerRequest, 2*effectsPerRequest) {
		require.NoError(t, err)
		stages = append(stages, effect.Key+" "+effect.Stage)
	}
	if actual := strings.Join(stages, ", "); actual != "2 scan, 2 audit" {
		t.Fatalf("the feed has %q", actual)
	}
	expectCode := func(expected codes.Code) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if status.Code(err) != expected {
				t.Errorf("the call returned %v, expected %v", err, expected)
			}
		}
	}
	expectCode(codes.PermissionDenied)(s.client.Feed(0).ReadPage(t.Context(), 0, 0))
	expectCode(codes.OutOfRange)(feed.ReadPage(t.Context(), math.MaxUint64, 0))
	expectCode(codes.InvalidArgument)(feed.RegisterSink(t.Context(), "two words"))
	expectCode(codes.NotFound)(feed.AcknowledgeSink(t.Context(), registered.ClusterId, "absent", 1))
	expectCode(codes.OutOfRange)(feed.AcknowledgeSink(t.Context(), registered.ClusterId, "slow", 99))
	expectCode(codes.FailedPrecondition)(feed.AcknowledgeSink(t.Context(), "another cluster", "slow", 1))

	for _, step := range []struct{ arguments, expected string }{
		{"list", "slow"}, {"remove slow", `removed sink "slow"`}, {"remove slow", "no cell has a sink"}, {"list", "(none)"},
	} {
		if output, _ := s.newCommand(strings.Fields(step.arguments)...).CombinedOutput(); !strings.Contains(string(output), step.expected) {
			t.Fatalf("vireo sink %s printed %q, expected %q", step.arguments, output, step.expected)
		}
	}
	testwait.Until(t, "the feed is trimmed", func() bool {
		bounds, err := feed.GetStatus(t.Context())
		return err == nil && bounds.StartOffset == bounds.EndOffset
	})
	if err := Run(t.Context(), s.admin, options); err == nil || !strings.Contains(err.Error(), "without a gap") {
		t.Fatalf("Run returned %v, expected a gap", err)
	}
	s.database.expectOffsets(effectsPerRequest)
}

func TestRunningSinkCopiesTheFeedOfAnAddedCell(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	s := startSystem(t, time.Hour)
	s.startSinkProcess()
	s.submitRequest()
	testwait.Until(t, "the sink has started", func() bool { return s.database.countRows("audit") > 0 })
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	for range requestCount - 1 {
		s.submitRequest()
	}
	testwait.Until(t, "every effect is stored", func() bool { return s.database.countRows("audit") == effectsPerRequest*requestCount })
	require.Positive(t, s.database.countRows("vireo_effects WHERE cell = 1"))
}

// startWithUnboundSink returns a system with two requests, whose sink has acknowledged the effects of the first.
func startWithUnboundSink(t *testing.T) *system {
	s := startSystem(t, time.Hour)
	feed := s.admin.Feed(0)
	registered, err := feed.RegisterSink(t.Context(), "postgres")
	require.NoError(t, err)
	s.submitRequest()
	_, err = feed.AcknowledgeSink(t.Context(), registered.ClusterId, "postgres", effectsPerRequest)
	require.NoError(t, err)
	s.submitRequest()
	return s
}

func TestUnboundSinkCopiesTheWholeFeedOfACellThatItsTableLacks(t *testing.T) {
	t.Parallel()
	s := startWithUnboundSink(t)
	require.NoError(t, s.database.run(`INSERT INTO vireo_effects_offsets VALUES ('cluster', 1, 0)`))
	s.startSinkProcess()
	testwait.Until(t, "the sink has stored the later effects", func() bool { return s.database.countRows("audit WHERE key = '2'") == effectsPerRequest })
	require.Equal(t, 2*effectsPerRequest, s.database.countRows("audit"))
}

func TestUnboundSinkContinuesFromItsOffsetInAnEmptyDatabase(t *testing.T) {
	t.Parallel()
	s := startWithUnboundSink(t)
	require.NoError(t, s.database.run(`ALTER TABLE vireo_effects_offsets ADD CONSTRAINT first_start_fails CHECK (false)`))
	require.ErrorContains(t, s.runSinkUntilFailure(), "first_start_fails")
	require.NoError(t, s.database.run(`ALTER TABLE vireo_effects_offsets DROP CONSTRAINT first_start_fails`))
	s.startSinkProcess()
	testwait.Until(t, "the sink has stored the later effects", func() bool { return s.database.countRows("audit WHERE key = '2'") == effectsPerRequest })
	require.Equal(t, effectsPerRequest, s.database.countRows("audit"), "the cell may delete acknowledged effects while the sink copies them")
}

// A second process, or a restart, takes a table with the offsets of only some cells for one that has lost rows.
func TestUnboundSinkStoresTheOffsetsOfAllCellsOrOfNone(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	s := startSystem(t, time.Hour)
	_, err := s.admin.Feed(0).RegisterSink(t.Context(), "postgres")
	require.NoError(t, err)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	for range requestCount {
		s.submitRequest()
	}
	for cell := range 2 {
		feed, err := s.admin.Feed(cell).GetStatus(t.Context())
		require.NoError(t, err)
		require.Positive(t, feed.EndOffset)
		_, err = s.admin.Feed(cell).AcknowledgeSink(t.Context(), feed.ClusterId, "postgres", feed.EndOffset)
		require.NoError(t, err)
	}
	testwait.Until(t, "the client knows both cells", func() bool { return s.admin.CountCells() == 2 })
	require.NoError(t, s.database.run(`ALTER TABLE vireo_effects_offsets ADD CONSTRAINT second_cell_fails
		CHECK (CASE cell WHEN 0 THEN true ELSE pg_sleep(1) IS NULL END)`))
	require.ErrorContains(t, s.runSinkUntilFailure(), "second_cell_fails")
	require.NoError(t, s.database.run(`ALTER TABLE vireo_effects_offsets DROP CONSTRAINT second_cell_fails`))

	s.startSinkProcess()
	s.startSinkProcess()
	for range requestCount {
		s.submitRequest()
	}
	testwait.Until(t, "the sinks have stored the later effects", func() bool {
		return s.database.countRows("audit WHERE key::integer > "+strconv.Itoa(requestCount)) == effectsPerRequest*requestCount
	})
	require.Equal(t, effectsPerRequest*requestCount, s.database.countRows("audit"))
}

func TestSinkReportsAGapAfterARollbackToBeforeItsOffset(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Second)
	waitForExpiry := func() {
		testwait.Until(t, "the feed is trimmed", func() bool {
			bounds, err := s.admin.Feed(0).GetStatus(t.Context())
			return err == nil && bounds.StartOffset == bounds.EndOffset
		})
	}
	rollBack := func(sink *exec.Cmd) {
		s.killSinkProcess(sink)
		require.NoError(t, s.database.run(`DELETE FROM vireo_effects; DELETE FROM vireo_effects_offsets`))
	}
	s.submitRequest()
	waitForExpiry()
	sink := s.startSinkProcess()
	testwait.Until(t, "the sink has started", sink.Stderr.(*sinkLog).hasStarted.Load)
	rollBack(sink)

	sink = s.startSinkProcess()
	s.submitRequest()
	testwait.Until(t, "the sink, which has lost nothing, copies", func() bool { return s.database.countRows("audit") == effectsPerRequest })
	waitForExpiry()
	rollBack(sink)
	require.ErrorContains(t, s.runSinkUntilFailure(), "without a gap")
}
