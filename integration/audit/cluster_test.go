package audit

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
)

const (
	streamBulk     = "bulk"
	streamUrgent   = "urgent"
	streamExpiring = "expiring"
	// streamCapped has a max_rate far below its traffic, so that refusals are certain.
	streamCapped = "capped"
	// streamBulkFailLate has the deadline of streamBulk, which outlasts most faults, so it shows a premature deadline_exceeded.
	streamBulkFailLate = "bulk-fail-late"

	urgentDeadline = 100 * time.Millisecond
	bulkDeadline   = 10 * time.Second
	shortRetention = 1500 * time.Millisecond
	maxAttempts    = 3
	// progressTimeout bounds every wait for something that must happen.
	progressTimeout = 90 * time.Second
)

func getDeadline(stream string) time.Duration {
	if stream == streamUrgent {
		return urgentDeadline
	}
	return bulkDeadline
}

func hasFailLate(stream string) bool { return stream == streamUrgent || stream == streamBulkFailLate }

func getInitialRetention(stream string) time.Duration {
	if stream == streamExpiring {
		return shortRetention
	}
	return 24 * time.Hour
}

// setup describes a cluster.
type setup struct {
	// modes has the effect mode of each stage.
	modes                      []string
	cellCount, replicasPerCell int
	stageTimeout               time.Duration
	intercept                  func(stage int, current item)
	dispatcherCount            int
	// slotCount is that of each worker, and divides replicasPerCell. 0 means 1.
	slotCount int
	// initialStages has the stages that the cluster is created with, in order, or is nil for all.
	initialStages []int
	// hasCanaries gives each stage one worker per cell that may run only canaryStream.
	hasCanaries bool
	// routes has the stages of the streams that do not use all.
	routes map[string][]int
	// hasAborts is that of the record.
	hasAborts bool
	// keepsFailures gives each stream keep_failed and an outcome feed.
	keepsFailures bool
	// groupSize is the number of stages, from the first on, that share their workers as groupName.
	groupSize int
	// binary is the path of vireo, or "" for a build of the current source.
	binary string
}

// harness is a cluster with its stages and clients.
type harness struct {
	t       *testing.T
	cluster *localcluster.Cluster
	relay   *fault.Relay
	*recorder
	setup        setup
	handlerURLs  []string
	httpClient   *http.Client
	attemptCount atomic.Uint64
	// idleMutex is locked while sessions must begin no call.
	idleMutex sync.RWMutex
}

func startHarness(t *testing.T, s setup) *harness {
	all := chainVersion{stages: listIndexes(len(s.modes))}
	initial := chainVersion{stages: s.initialStages, routes: s.routes}
	if initial.stages == nil {
		initial.stages = all.stages
	}
	h := &harness{t: t, setup: s, recorder: &recorder{startedAt: time.Now(), record: record{
		chains: []chainVersion{initial}, hasAborts: s.hasAborts, hasOlderBuild: s.binary != "", stageTimeout: s.stageTimeout,
	}}}
	h.httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxSessions, DialContext: dialTimedConnection}, Timeout: 2 * bulkDeadline}
	t.Cleanup(h.httpClient.CloseIdleConnections)
	for index, mode := range s.modes {
		server := httptest.NewServer(&stageService{index: index, mode: mode, recorder: h.recorder, intercept: s.intercept, requestIDs: map[string][]string{}})
		t.Cleanup(server.Close)
		h.handlerURLs = append(h.handlerURLs, server.URL)
	}
	file := h.buildFile(all)
	file.SetSlots(s.slotCount)
	options, err := localcluster.NewFileOptions(file, s.cellCount)
	require.NoError(t, err)
	options.InitialChain, options.DispatcherCount = h.buildFile(initial).Chain(), s.dispatcherCount
	if s.hasCanaries {
		options.Stages = canaryStages{options.Stages, s.replicasPerCell}
	}
	options.Binary, h.relay = s.binary, clustertest.AddRelay(t, &options)
	if s.binary != "" {
		options.DataDirectory = createDataDirectory(t, s.binary, h.formatFile(initial), s.cellCount)
	}
	h.cluster = clustertest.Start(t, options)
	return h
}

// buildFile returns the cluster file of chain.
func (h *harness) buildFile(chain chainVersion) *config.File {
	file, err := config.Parse([]byte(h.formatFile(chain)))
	require.NoError(h.t, err)
	return file
}

func (h *harness) formatFile(chain chainVersion) string {
	s, canary := h.setup, ""
	if s.hasCanaries {
		canary = fmt.Sprintf(", canary: {version: %s, streams: [%s]}", canaryVersion, canaryStream)
	}
	var content strings.Builder
	content.WriteString("stages:\n")
	for _, index := range chain.stages {
		extra := canary
		if index < s.groupSize {
			extra += ", group: " + groupName
		}
		fmt.Fprintf(&content, "  - {name: %s, effect: %s, handler_url: %q, replicas: %d, timeout: %v, max_attempts: %d%s}\n",
			formatStageName(index), s.modes[index], h.handlerURLs[index], s.cellCount*s.replicasPerCell, s.stageTimeout, maxAttempts, extra)
	}
	content.WriteString("streams:\n")
	streamSettings := map[string]string{streamBulk: "", streamUrgent: "", streamExpiring: "", streamCapped: ", max_rate: 1"}
	if s.hasAborts {
		streamSettings[streamBulkFailLate] = ""
	}
	for stream, extra := range streamSettings {
		if s.hasAborts && hasFailLate(stream) {
			extra += ", fail_late: true"
		}
		if *backgroundRate > 0 && stream != streamUrgent && stream != streamCapped {
			extra += fmt.Sprintf(", class: background, max_rate: %d", *backgroundRate)
		}
		if s.keepsFailures {
			extra += ", keep_failed: 24h, outcome_feed: true"
		}
		if route := chain.routes[stream]; route != nil {
			extra += ", route: [" + strings.Join(formatStageNames(route), ", ") + "]"
		}
		fmt.Fprintf(&content, "  - {name: %s, deadline: %v, retention: %v%s}\n", stream, getDeadline(stream), getInitialRetention(stream), extra)
	}
	return content.String()
}

func (h *harness) newTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(h.t.Context(), progressTimeout)
	h.t.Cleanup(cancel)
	return ctx
}

func (h *harness) dialSDK(token string) *client.Client {
	sdk, err := client.Dial(h.newTimeoutContext(), h.cluster.NewClientConfig(token))
	require.NoError(h.t, err)
	h.t.Cleanup(sdk.Close)
	return sdk
}

func (h *harness) findLeader(cell int) *localcluster.Node {
	leader, err := h.cluster.FindLeader(h.newTimeoutContext(), cell)
	require.NoError(h.t, err)
	return leader
}

// waitUntil may run on any goroutine.
func (h *harness) waitUntil(description string, isTrue func() bool) {
	for deadline := time.Now().Add(progressTimeout); !isTrue(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Errorf("timeout while waiting until %s", description)
			return
		}
	}
}
