package admission

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
)

// ListQuotas describes the resources that are short.
func (c *Controller) ListQuotas() (quotas []*pb.Quota) {
	addQuota := func(stage string, limit quota.Limit) {
		if limit.MaxWait > 0 {
			quotas = append(quotas, &pb.Quota{Stage: stage, Share: limit.Shares[quota.TierSurplus]})
		}
	}
	addQuota("", c.platformQuota.limit)
	for stage := range c.queues {
		addQuota(c.chain.Stages[stage].Name, c.queues[stage].limit)
	}
	return quotas
}

// DescribeStreamLimit returns nil if the stream at index has no limit of its own.
func (c *Controller) DescribeStreamLimit(index int) *pb.StreamLimit {
	if index >= len(c.streams) {
		return nil
	}
	stream, blockedStage := &c.streams[index], ""
	for stage := range stream.route.All() {
		if slices.Contains(c.queues[stage].load.BlockedStreams, index) {
			blockedStage = c.chain.Stages[stage].Name
		}
	}
	shortfall := stream.load.shortfall
	if c.chain.Streams[index].ReservedRate == 0 {
		shortfall = 0
	}
	if shortfall == 0 && stream.lateness.rate == 0 && blockedStage == "" {
		return nil
	}
	return &pb.StreamLimit{ReservationShortfall: shortfall, LatenessRate: stream.lateness.rate, BlockedStage: blockedStage}
}
