package admission

import (
	"bytes"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// A value is sent again once it has changed by changeTolerance of itself.
const changeTolerance = 0.01

// sentState is what a gateway holds from the earlier grants.
type sentState struct {
	sequence, streamsVersion uint64
	model                    []byte
	classDeadlinesUs         []int64
	// tables is in the order of listTables.
	tables [][]float32
}

// Grant records a gateway's demand and answers it.
func (c *Controller) Grant(now time.Duration, gatewayID int, demand *wire.Demand, state State) *wire.Grant {
	c.poolCellCount = max(state.PoolCellCount, 1)
	gateway := c.findGateway(now, gatewayID)
	if demand.NeedsCompleteGrant {
		gateway.sent = sentState{}
	}
	// The share is at least an even one, because clients move to a gateway before its Demands show it.
	share := max(c.updateShare(gateway, 0, demand.PartitionRequests), 1/float64(len(c.gateways)))
	grant := &wire.Grant{
		Sequence: demand.Sequence, BaseSequence: gateway.sent.sequence, Partition: state.Partition, KeyShare: float32(c.getKeyShare()),
		GatewayCount: uint32(len(c.gateways)), Share: float32(share), StreamAccounts: c.settleAccounts(now, gateway, demand),
	}
	gateway.sent.sequence = demand.Sequence
	c.recordDemand(now, demand)
	areStreamsDue := now-c.streamsUpdatedAt >= streamInterval
	if areStreamsDue {
		c.updateStreams(now)
	}
	if demand.NeedsTables || c.updatedAt < 0 || now-c.updatedAt >= DemandInterval {
		c.advanceQueues(now, state)
	}
	if c.platform.observe(now, max(state.CommitDelay, c.transit.updateStandingDelay(now)), c.tightestDeadline) {
		c.transit.acceptRecentTimes(now)
	}
	c.grantAvailability(now, state, grant)
	c.grantPlatformQuota(share, grant)
	c.grantBytes(now, state, grant)
	grant.Streams = c.listChangedStreams(&gateway.sent)
	if demand.NeedsTables {
		c.grantBacklogs(now, grant)
		c.grantStageQuotas(share, grant)
		c.grantStageSlots(grant)
		gateway.sent.omitUnchangedTables(grant)
		if model := c.encodeModel(now); !bytes.Equal(model, gateway.sent.model) {
			grant.Model, gateway.sent.model = model, model
		}
	} else if areStreamsDue {
		c.grantBacklogs(now, &wire.Grant{}) // the streams' corrections need the fill of the queues
	}
	return grant
}

func (c *Controller) recordDemand(now time.Duration, demand *wire.Demand) {
	c.adoptClasses(now, demand.Classes)
	for stage := range c.queues {
		refusalTier, isCounted := c.selectQuotaTier(quota.TierReserved, 1<<stage, now)
		refusalWeight := 1 / float64(c.poolCellCount) // the cell's outcomes are that share of the partition's
		if !isCounted {
			refusalWeight = 0
		}
		c.queues[stage].recordAdmissions(demand.Classes, stage, c.capacity.deadlinesUs, refusalTier, refusalWeight)
	}
	for _, limited := range demand.LimitedStreams {
		if index := int(limited.Stream); index < len(c.streams) {
			c.streams[index].lateness.restoreRate(now, float64(limited.LatenessRate))
			c.publishStream(now, index)
		}
	}
}

func (c *Controller) grantAvailability(now time.Duration, state State, grant *wire.Grant) {
	unavailable := c.listUnavailableStages(now)
	grant.UnavailableStages = uint32(unavailable)
	switch {
	case state.StorageFull:
		grant.RefusalCode = pb.CodeStorageFull
	case unavailable != 0 && !slices.ContainsFunc(c.routes, func(stages route.Set) bool { return stages&unavailable == 0 }):
		grant.RefusalCode = pb.CodeUnavailable
	}
	// A leader that hears more stages has the better tables, and then one whose rates are means over enough time.
	if (now - c.startedAt).Seconds() > 2*rateSeconds {
		grant.TablePriority++
	}
	for stage := range (route.NewFullSet(len(c.queues)) &^ unavailable).All() {
		if c.queues[stage].load.Workers > 0 {
			grant.TablePriority += 2
		}
		for _, stream := range c.queues[stage].load.BlockedStreams {
			grant.BlockedStreams = append(grant.BlockedStreams, uint32(stream))
		}
	}
}

func (c *Controller) encodeModel(now time.Duration) []byte {
	if now-c.modelEncodedAt >= modelInterval && c.model.StageCount() > 0 {
		// A model that cannot be encoded leaves the gateways with their previous one.
		c.encodedModel, _ = c.model.MarshalBinary()
		c.modelEncodedAt = now
	}
	return c.encodedModel
}

// isSimilar ignores a difference of changeTolerance times floor between two small values.
func isSimilar(a, b, floor float32) bool {
	return math.Abs(float64(a-b)) <= changeTolerance*float64(max(a, b, floor))
}

func (s *sentState) omitUnchangedTables(grant *wire.Grant) {
	if slices.Equal(grant.ClassDeadlinesUs, s.classDeadlinesUs) {
		grant.ClassDeadlinesUs = nil
	} else {
		s.classDeadlinesUs, s.tables = grant.ClassDeadlinesUs, nil
	}
	tables := listTables(grant)
	s.tables = extendSlice(s.tables, len(tables))
	for index, table := range tables {
		if slices.EqualFunc(*table, s.tables[index], func(a, b float32) bool { return isSimilar(a, b, changeTolerance) }) {
			*table = nil
		} else {
			s.tables[index] = *table
		}
	}
}

// publishStream replaces the StreamGrant of the stream at index if it has changed.
func (c *Controller) publishStream(now time.Duration, index int) {
	stream := &c.streams[index]
	previous := stream.published
	shortfall, rate := float32(stream.load.shortfall), float32(stream.lateness.rate)
	transitTime := float32(stream.transit.getValue(now).Seconds())
	isMeasured := stream.finishIntervalCount >= measuredIntervalCount
	isUnchanged := isMeasured == previous.GetIsMeasured() && stream.isModelPessimistic == previous.GetIsModelPessimistic() && isSimilar(rate, previous.GetLatenessRate(), 0) &&
		isSimilar(shortfall, previous.GetReservationShortfall(), 0) && isSimilar(transitTime, previous.GetTransitTime(), float32(modelInterval.Seconds()))
	var corrections, previousCorrections [quota.TierCount]float32
	copy(previousCorrections[:], previous.GetCorrections())
	for tier := range corrections {
		corrections[tier] = float32(stream.corrections[tier].level)
		isUnchanged = isUnchanged && isSimilar(corrections[tier], previousCorrections[tier], 1)
	}
	if isUnchanged {
		return
	}
	c.streamsVersion++
	stream.publishedVersion, stream.published = c.streamsVersion, &wire.StreamGrant{
		Stream: uint32(index), ReservationShortfall: shortfall, Corrections: slices.Clone(corrections[:]),
		IsModelPessimistic: stream.isModelPessimistic, LatenessRate: rate, TransitTime: transitTime, IsMeasured: isMeasured,
	}
}

func (c *Controller) listChangedStreams(sent *sentState) (changed []*wire.StreamGrant) {
	for index := 0; sent.streamsVersion < c.streamsVersion && index < len(c.streams); index++ {
		if stream := &c.streams[index]; stream.publishedVersion > sent.streamsVersion {
			changed = append(changed, stream.published)
		}
	}
	sent.streamsVersion = c.streamsVersion
	return changed
}
