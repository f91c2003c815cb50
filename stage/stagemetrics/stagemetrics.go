// Package stagemetrics exports a replica's attempts and batch times to Prometheus, by stage
// and version. It is apart from package stage so that a program without metrics does not
// depend on the Prometheus client.
package stagemetrics

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/vireo/stage"
)

// Register adds the metrics of the replica that options describes to registerer, and sets options.OnBatch.
func Register(registerer prometheus.Registerer, options *stage.Options) error {
	labels := prometheus.Labels{"stage": options.Stage, "version": options.Version}
	attempts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "vireo_worker_attempts_total", Help: "Attempts of requests at this worker, by how they ended.", ConstLabels: labels,
	}, []string{"result"})
	batchTimes := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "vireo_worker_batch_duration_seconds", Help: "The handler's time for a batch.", ConstLabels: labels,
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	})
	slots := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "vireo_worker_slots", Help: "The number of batches that this worker can run at once.", ConstLabels: labels,
	})
	slots.Set(float64(max(options.Slots, 1)))
	err := errors.Join(registerer.Register(attempts), registerer.Register(batchTimes), registerer.Register(slots))
	if err != nil {
		return err
	}
	succeeded, failed := attempts.WithLabelValues("succeeded"), attempts.WithLabelValues("failed")
	retryable, deferred := attempts.WithLabelValues("retryable"), attempts.WithLabelValues("deferred")
	inDoubt := attempts.WithLabelValues("in_doubt")
	options.OnBatch = func(report stage.BatchReport) {
		succeeded.Add(float64(report.Succeeded))
		failed.Add(float64(report.Failed))
		retryable.Add(float64(report.Retryable))
		deferred.Add(float64(report.Deferred))
		inDoubt.Add(float64(report.InDoubt))
		if report.RunTime > 0 {
			batchTimes.Observe(report.RunTime.Seconds())
		}
	}
	return nil
}
