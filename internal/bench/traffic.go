package bench

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/vireo/internal/ops/localcluster"
)

// Traffic is what nodes sent each other on one channel, in both directions.
type Traffic struct {
	Bytes    float64 `json:"bytes"`
	Messages float64 `json:"messages"`
	Segments float64 `json:"segments,omitempty"`
	// CrossZoneBytes is a part of Bytes.
	CrossZoneBytes float64 `json:"cross_zone_bytes,omitempty"`
}

// addScaled returns t plus factor times other.
func (t Traffic) addScaled(factor float64, other Traffic) Traffic {
	return Traffic{t.Bytes + factor*other.Bytes, t.Messages + factor*other.Messages, t.Segments + factor*other.Segments, t.CrossZoneBytes + factor*other.CrossZoneBytes}
}

// totalChannel is the key of the sum in Report.TrafficPerRequest.
const totalChannel = "total"

// measureTraffic leaves out the nodes that restart or do not answer during the measured interval.
func (r *loadRun) measureTraffic(ctx context.Context, cluster *localcluster.Cluster) {
	if !sleepUntil(ctx, r.getMeasurementStart()) {
		return
	}
	traffic := map[string]Traffic{}
	var mutex sync.Mutex
	var scrapers sync.WaitGroup
	for _, node := range cluster.ListNodes() {
		if node.Role != localcluster.RoleLog && node.Role != localcluster.RoleDispatcher {
			continue
		}
		scrapers.Go(func() {
			url, pid := fmt.Sprintf("http://:%s@%s/metrics", cluster.ServiceToken, node.MetricsAddress), node.PID()
			first := scrapeTraffic(ctx, url)
			if first == nil || !sleepUntil(ctx, r.getMeasurementStart().Add(r.workload.Duration())) {
				return
			}
			last := scrapeTraffic(ctx, url)
			if node.PID() != pid {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for channel, counts := range last {
				traffic[channel] = traffic[channel].addScaled(1, counts).addScaled(-1, first[channel])
			}
		})
	}
	scrapers.Wait()
	r.measurements.Traffic = traffic
}

// scrapeTraffic returns a node's counters by channel, or nil if it does not answer.
func scrapeTraffic(ctx context.Context, url string) map[string]Traffic {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var text bytes.Buffer
	if download(ctx, url, &text) != nil {
		return nil
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(&text)
	if err != nil {
		return nil
	}
	traffic := map[string]Traffic{}
	for name, unit := range map[string]Traffic{"bytes": {Bytes: 1}, "messages": {Messages: 1}, "segments": {Segments: 1}, "cross_zone_bytes": {CrossZoneBytes: 1}} {
		for _, metric := range families["vireo_link_"+name+"_total"].GetMetric() {
			channel := metric.GetLabel()[0].GetValue()
			traffic[channel] = traffic[channel].addScaled(metric.GetCounter().GetValue(), unit)
		}
	}
	return traffic
}

// divideTraffic returns the traffic per request of each channel that had any, and of totalChannel.
func divideTraffic(traffic map[string]Traffic, requestCount float64) map[string]Traffic {
	shares := map[string]Traffic{}
	// The rounding of the total depends on the order, and a history must always give the same report.
	for _, channel := range slices.Sorted(maps.Keys(traffic)) {
		if counts := traffic[channel]; counts.Bytes > 0 {
			share := Traffic{counts.Bytes / requestCount, counts.Messages / requestCount, counts.Segments / requestCount, counts.CrossZoneBytes / requestCount}
			shares[channel], shares[totalChannel] = share, shares[totalChannel].addScaled(1, share)
		}
	}
	return shares
}

func (r *Report) listTrafficRows() [][]string {
	rows := [][]string{{"channel", "bytes/request", "messages/request", "TCP segments/request"}}
	hasZones := r.TrafficPerRequest[totalChannel].CrossZoneBytes > 0
	if hasZones {
		rows[0] = append(rows[0], "bytes across zones")
	}
	for _, channel := range slices.Sorted(maps.Keys(r.TrafficPerRequest)) {
		traffic := r.TrafficPerRequest[channel]
		row := []string{channel, fmt.Sprintf("%.0f", traffic.Bytes), fmt.Sprintf("%.3f", traffic.Messages), fmt.Sprintf("%.3f", traffic.Segments)}
		if hasZones {
			row = append(row, fmt.Sprintf("%.0f", traffic.CrossZoneBytes))
		}
		if channel == totalChannel {
			rows = slices.Insert(rows, 1, row)
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}
