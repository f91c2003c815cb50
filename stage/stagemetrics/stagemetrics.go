// Package stagemetrics exports a replica's attempts and batch times to Prometheus, by stage
// and version. It is apart from package stage so that a program without metrics does not
// depend on the Prometheus client.
package stagemetrics

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/vireo/stage"
)

// Register adds the metrics of the worker that options describes to registerer, and sets options.OnBatch.
func Register(registerer prometheus.Registerer, options *stage.Options) error {
	slots := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "vireo_worker_slots", Help: "The number of batches that this worker can run at once.",
		ConstLabels: prometheus.Labels{"stage": options.Stage, "version": options.Version},
	})
	slots.Set(float64(max(options.Slots, 1)))
	if err := registerer.Register(slots); err != nil {
		return err
	}
	observers := map[string]func(stage.BatchReport){}
	for _, name := range options.ListStages() {
		observeBatch, err := registerStage(registerer, prometheus.Labels{"stage": name, "version": options.GetVersion(name)})
		if err != nil {
			return err
		}
		observers[name] = observeBatch
	}
	options.OnBatch = func(report stage.BatchReport) { observers[report.Stage](report) }
	return nil
}

func registerStage(registerer prometheus.Registerer, labels prometheus.Labels) (observeBatch func(stage.BatchReport), err error) {
	attempts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "vireo_worker_attempts_total", Help: "Attempts of requests at this worker, by how they ended.", ConstLabels: labels,
	}, []string{"result"})
	batchTimes := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "vireo_worker_batch_duration_seconds", Help: "The handler's time for a batch.", ConstLabels: labels,
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	})
	succeeded, failed := attempts.WithLabelValues("succeeded"), attempts.WithLabelValues("failed")
	retryable, deferred := attempts.WithLabelValues("retryable"), attempts.WithLabelValues("deferred")
	inDoubt := attempts.WithLabelValues("in_doubt")
	return func(report stage.BatchReport) {
		addCount(succeeded, report.Succeeded)
		addCount(failed, report.Failed)
		addCount(retryable, report.Retryable)
		addCount(deferred, report.Deferred)
		addCount(inDoubt, report.InDoubt)
		if report.RunTime > 0 {
			batchTimes.Observe(report.RunTime.Seconds())
		}
	}, errors.Join(registerer.Register(attempts), registerer.Register(batchTimes))
}

// addCount spares an ordinary batch the cache misses of the counters that it leaves unchanged.
func addCount(counter prometheus.Counter, count int) {
	if count > 0 {
		counter.Add(float64(count))
	}
}
