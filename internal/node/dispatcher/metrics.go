package dispatcher

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/vireo/internal/protocol/transport"
)

// NewTrafficCollector returns the metrics of the connections that mux has accepted.
func NewTrafficCollector(mux *transport.Mux) prometheus.Collector {
	labels := []string{"channel"}
	bytes := prometheus.NewDesc("vireo_link_bytes_total", "Bytes in both directions of the connections that other nodes opened.", labels, nil)
	crossZoneBytes := prometheus.NewDesc("vireo_link_cross_zone_bytes_total", "The part of vireo_link_bytes_total that nodes in other zones sent or received.", labels, nil)
	messages := prometheus.NewDesc("vireo_link_messages_total", "Messages in both directions of the connections that other nodes opened.", labels, nil)
	segments := prometheus.NewDesc("vireo_link_segments_total", "TCP segments in both directions of the connections that other nodes opened.", labels, nil)
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for channel, traffic := range mux.ListTraffic() {
			metrics <- prometheus.MustNewConstMetric(bytes, prometheus.CounterValue, float64(traffic.Bytes.Load()), string(channel))
			metrics <- prometheus.MustNewConstMetric(crossZoneBytes, prometheus.CounterValue, float64(traffic.CrossZoneBytes.Load()), string(channel))
			metrics <- prometheus.MustNewConstMetric(messages, prometheus.CounterValue, float64(traffic.Messages.Load()), string(channel))
			metrics <- prometheus.MustNewConstMetric(segments, prometheus.CounterValue, float64(traffic.Segments.Load()), string(channel))
		}
	})
}
