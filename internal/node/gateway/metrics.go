package gateway

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "example.com/vireo/api/vireov1"
)

// A scrape of more streams than maxQuickScrapeStreams takes several milliseconds.
const maxQuickScrapeStreams = 100

// gatewayMetrics has labels from the chain and from fixed sets only, never from a call.
type gatewayMetrics struct {
	answers     *prometheus.CounterVec
	refusals    *prometheus.CounterVec
	acceptTimes *prometheus.HistogramVec
}

// streamMetrics holds one stream's counters, resolved once per chain version.
type streamMetrics struct {
	onTime, late, failed, accepted, duplicate, unknown, invalid prometheus.Counter
	refusals                                                    map[string]prometheus.Counter
}

func newMetrics() *gatewayMetrics {
	return &gatewayMetrics{
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "vireo_gateway_answers_total", Help: "Submissions that were not refused, by their last answer.",
		}, []string{"stream", "answer"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "vireo_gateway_refusals_total", Help: "Refused submissions.",
		}, []string{"stream", "reason"}),
		acceptTimes: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "vireo_gateway_accept_duration_seconds", Help: "From a submission's arrival to the news that its accept has committed.",
			Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2},
		}, []string{"cell"}),
	}
}

func (m *gatewayMetrics) register(registerer prometheus.Registerer, g *Gateway) {
	registerer.MustRegister(m.answers, m.refusals, m.acceptTimes, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vireo_gateway_buffered_bytes", Help: "Bytes held for clients that are sending or reading.",
	}, func() float64 { return float64(g.bufferedBytes.Load()) }))
	registerer.MustRegister(prometheus.CollectorFunc(func(chan<- prometheus.Metric) {
		if current := g.catalogs.current.Load(); current != nil && len(current.streams) > maxQuickScrapeStreams {
			g.options.RequestThreads()
		}
	}))
}

func registerRouteMetrics(registerer prometheus.Registerer, route *route) {
	labels := prometheus.Labels{"cell": strconv.Itoa(route.cell)}
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vireo_gateway_open_calls", Help: "Calls that wait for a reply.", ConstLabels: labels,
	}, func() float64 { return float64(route.countOpenCalls()) }), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vireo_gateway_leader_live", Help: "1 if the cell's leader is granting credit to this gateway.", ConstLabels: labels,
	}, func() float64 {
		if route.isLive.Load() {
			return 1
		}
		return 0
	}))
}

func (m *gatewayMetrics) newStreamMetrics(stream string) *streamMetrics {
	getCounter := func(answer string) prometheus.Counter { return m.answers.WithLabelValues(stream, answer) }
	counters := &streamMetrics{
		onTime: getCounter("on_time"), late: getCounter("late"), failed: getCounter("failed"), accepted: getCounter("accepted"),
		duplicate: getCounter("duplicate"), unknown: getCounter("unknown"), invalid: getCounter("error"),
		refusals: map[string]prometheus.Counter{},
	}
	for _, code := range []string{
		pb.CodeOverloaded, pb.CodeDeadlineInfeasible, pb.CodeUnavailable, pb.CodeRateLimited, pb.CodeStreamPaused, pb.CodeStorageFull,
	} {
		counters.refusals[code] = m.refusals.WithLabelValues(stream, code)
	}
	return counters
}

// recordAnswer counts the last reply of a submission.
func (m *streamMetrics) recordAnswer(c *call, reply *pb.Reply, now time.Duration) {
	switch {
	case isOwnResult(reply):
		if !c.hasHTTPVerdict {
			m.recordVerdict(reply.Outcome.GetCompletedLate() || now-c.startedAt > c.deadline)
		}
	case reply.Status == pb.Status_STATUS_REFUSED:
		if counter := m.refusals[reply.Error.GetCode()]; counter != nil {
			counter.Inc()
		}
	case reply.Status == pb.Status_STATUS_UNKNOWN:
		m.unknown.Inc()
	case reply.Status == pb.Status_STATUS_ERROR:
		m.invalid.Inc()
	case reply.Duplicate && !reply.Resent:
		m.duplicate.Inc()
	case reply.Status == pb.Status_STATUS_ACCEPTED:
		m.accepted.Inc()
	default:
		m.failed.Inc()
	}
}

// isOwnResult reports whether reply is the success of a request that its submission may have created.
func isOwnResult(reply *pb.Reply) bool {
	return reply.Status == pb.Status_STATUS_FINISHED && reply.Outcome.GetError() == nil && (!reply.Duplicate || reply.Resent)
}

func (m *streamMetrics) recordVerdict(isLate bool) {
	if isLate {
		m.late.Inc()
	} else {
		m.onTime.Inc()
	}
}
