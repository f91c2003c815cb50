package admission

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// sourceTimeout is the age of a cell's last answered Demand at which another cell provides the tables.
// That leaves the other one half of their lifetime to answer.
const sourceTimeout = grantLifetime / 2

// GateSet is one gateway's admission. The zero value has no Gates. No two of them may be used concurrently.
type GateSet struct {
	// pools is ordered by partition.
	pools []*pool
	// gatewayCount is the highest of the recent grants. One last had it at gatewaysCountedAt.
	gatewayCount      uint32
	gatewaysCountedAt time.Duration
}

// updateGatewayCount takes the count of a grant, and reports whether no recent one is higher.
func (s *GateSet) updateGatewayCount(now time.Duration, count uint32) bool {
	if count < s.gatewayCount && now-s.gatewaysCountedAt <= sourceTimeout {
		return false
	}
	s.gatewayCount, s.gatewaysCountedAt = count, now
	return true
}

// hasAllGateways is false for a leader that a gateway is cut off from, so that all gateways move their accounts
// to one that it reaches. The delay exceeds that by which the leaders' counts differ when a gateway starts or stops.
func (g *Gate) hasAllGateways(now time.Duration) bool { return now-g.hadAllGatewaysAt <= grantLifetime }

// NewGate returns the Gate for cell, which refuses everything until Reset and Install.
func (s *GateSet) NewGate(cell int) *Gate {
	return &Gate{set: s, cell: cell, next: &wire.Demand{Sequence: 1}, needsCompleteGrant: true}
}

// joinPool moves gate to the pool of partition.
func (s *GateSet) joinPool(gate *Gate, partition uint32) {
	if previous := gate.pool; previous != nil {
		previous.gates = slices.DeleteFunc(previous.gates, func(other *Gate) bool { return other == gate })
	}
	index, isFound := slices.BinarySearchFunc(s.pools, partition, func(p *pool, partition uint32) int { return cmp.Compare(p.partition, partition) })
	if !isFound {
		s.pools = slices.Insert(s.pools, index, &pool{partition: partition})
	}
	gate.pool = s.pools[index]
	gate.pool.gates = append(gate.pool.gates, gate)
	slices.SortFunc(gate.pool.gates, func(a, b *Gate) int { return cmp.Compare(a.cell, b.cell) })
}

// findLimitPool returns the pool that keeps the max_rate bucket of stream. All gateways agree on it if they all reach one.
func (s *GateSet) findLimitPool(now time.Duration, stream int, fallback *pool) *pool {
	var first *pool
	for offset := range s.pools {
		if candidate := s.pools[(stream+offset)%len(s.pools)]; candidate.hasTables(now) {
			if candidate.source.hasAllGateways(now) {
				return candidate
			}
			first = cmp.Or(first, candidate)
		}
	}
	return cmp.Or(first, fallback)
}

// pool is a gateway's copy of one partition's backlogs and stream accounts.
type pool struct {
	partition uint32
	// gates is ordered by cell. The tables came from source, in answer to a Demand of demandAt.
	gates    []*Gate
	source   *Gate
	demandAt time.Duration

	model predictor.Snapshot
	// modelVersion counts the models that have been installed.
	modelVersion uint64
	backlogs     backlogTable
	resends      resendBudget
	stageMeters  [pb.MaxStageIDCount]quota.Meter
	batchKeys    [pb.MaxStageIDCount]stageKeys

	// accounts is indexed by stream, and nil for those that have sent nothing. offering lists those that have an offer.
	accounts, offering []*streamAccount
	// requestCount covers the time since the last takeTraffic. The last of all requests came before busyUntil by rateSeconds.
	requestCount uint32
	busyUntil    time.Duration
}

func (p *pool) hasTables(now time.Duration) bool {
	return p.source != nil && now-p.demandAt <= grantLifetime
}

// selectSource returns the Gate whose cell should provide the tables. Without a responsive cell, that is the previous one, or nil.
func (p *pool) selectSource(now time.Duration) *Gate {
	var best *Gate
	for _, gate := range p.gates {
		isResponsive := gate.grant != nil && now-gate.grantBase.createdAt <= sourceTimeout
		if isResponsive && (best == nil || gate.isBetterSource(now, best)) {
			best = gate
		}
	}
	return cmp.Or(best, p.source)
}

func (g *Gate) isBetterSource(now time.Duration, other *Gate) bool {
	if g.grant.TablePriority != other.grant.TablePriority {
		return g.grant.TablePriority > other.grant.TablePriority
	}
	return g.hasAllGateways(now) && !other.hasAllGateways(now)
}

// getTerms returns the terms of the stream at index, for its account.
func (p *pool) getTerms(account *streamAccount, stream *pb.Stream) streamTerms {
	var grant *wire.StreamGrant
	if int(account.stream) < len(p.source.streams) {
		grant = p.source.streams[account.stream].grant
	}
	tables := p.backlogs.grant
	gatewayCount := int(max(tables.GatewayCount, 1))
	terms := computeTerms(stream, cmp.Or(float64(tables.KeyShare), 1), float64(grant.GetReservationShortfall()), gatewayCount)
	terms.share, terms.grant = cmp.Or(float64(account.settled.GetShare()), 1/float64(gatewayCount)), grant
	return terms
}

// openAccount returns the account of the stream at index, drained up to now.
func (p *pool) openAccount(now time.Duration, index int, stream *pb.Stream) (*streamAccount, streamTerms) {
	p.accounts = extendSlice(p.accounts, index+1)
	if p.accounts[index] == nil {
		p.accounts[index] = &streamAccount{stream: uint32(index), workSentAt: now - streamInterval}
	}
	account := p.accounts[index]
	terms := p.getTerms(account, stream)
	account.drain(max(now-account.drainedAt, 0).Seconds(), terms)
	account.drainedAt, p.busyUntil = max(now, account.drainedAt), now+rateSeconds*time.Second
	return account, terms
}

// countRequest gives account an offer if it has none.
func (p *pool) countRequest(account *streamAccount) {
	if account.offer == nil {
		account.offer = &wire.StreamDemand{Stream: account.stream}
		p.offering = append(p.offering, account)
	}
	account.offer.Requests++
}

// recordOffer counts a request to the partition, and returns its work in multiples of the usual work.
func (p *pool) recordOffer(now time.Duration, account *streamAccount, cost *prediction) (amount float64) {
	p.requestCount++
	p.countRequest(account)
	if !cost.isWarm || account.usualWork.count == 0 {
		return 1
	}
	offer := account.offer
	if offer.UsualRequests == 0 && now-account.workSentAt >= streamInterval {
		offer.StageWork, account.workSentAt = make([]float32, cost.route.Last()+1), now
	}
	amount = account.usualWork.computeAmount(cost)
	offer.UsualRequests += float32(amount)
	for stage := range offer.StageWork {
		offer.StageWork[stage] += float32(cost.work[stage])
	}
	return amount
}

// takeTraffic adds the partition's requests since its previous call to the next Demand of every cell.
func (p *pool) takeTraffic() {
	p.backlogs.takeTraffic(p.gates)
	for _, gate := range p.gates {
		gate.next.PartitionRequests += p.requestCount
	}
	p.requestCount = 0
}

// takeOffers returns the streams' charges since its previous call. A leader that isNew to the accounts gets their recent levels too.
func (p *pool) takeOffers(now time.Duration, isNew bool) []*wire.StreamDemand {
	offers := make([]*wire.StreamDemand, len(p.offering))
	for index, account := range p.offering {
		offers[index], account.offer = account.offer, nil
		if isNew && now-account.settledAt <= rateSeconds*time.Second {
			offers[index].Previous = account.settled
		}
	}
	p.offering = p.offering[:0]
	return offers
}

// installTables adopts the tables and accounts of source's last grant, and adds the requests since its Demand.
func (p *pool) installTables(source *Gate) {
	p.takeTraffic()
	p.source, p.demandAt = source, source.grantBase.createdAt
	if len(source.model) > 0 {
		_ = p.model.UnmarshalBinary(source.model) // an error keeps the previous model
		source.model = nil
		p.modelVersion++
	}
	p.backlogs.reset(source.tables, p.demandAt)
	for _, settled := range source.tables.StreamAccounts {
		if int(settled.Stream) < len(p.accounts) && p.accounts[settled.Stream] != nil {
			account := p.accounts[settled.Stream]
			account.accountLevels, account.unsettledCount = decodeLevels(settled), 0
			account.settled, account.settledAt, account.drainedAt = settled, p.demandAt, p.demandAt
			p.addUnsettledOffer(account.offer)
		}
	}
	for sequence := source.grantBase.demand.Sequence + 1; sequence < source.next.Sequence; sequence++ {
		later := source.marks[sequence%demandHistory].demand
		p.backlogs.addUnreportedWork(later.GetClasses())
		for _, offer := range later.GetStreams() {
			p.addUnsettledOffer(offer)
		}
	}
	p.backlogs.addUnreportedWork(source.next.Classes)
}

// addUnsettledOffer charges offer again if the last tables have replaced the levels of its account.
func (p *pool) addUnsettledOffer(offer *wire.StreamDemand) {
	streams := p.source.chain.GetStreams()
	if offer == nil || int(offer.Stream) >= len(streams) {
		return
	}
	if account := p.accounts[offer.Stream]; account.settled != nil && account.settledAt == p.demandAt {
		account.addUnsettled(p.getTerms(account, streams[offer.Stream]), decodeCharges(offer), float64(offer.Requests))
	}
}
