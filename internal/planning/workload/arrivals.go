package workload

import (
	"container/heap"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// sequenceBits is the width of the per-stream sequence number in a document ID.
const sequenceBits = 40

// Arrival is one request of a run.
type Arrival struct {
	// At is the scheduled send time.
	At     time.Duration
	Stream int
	// ID is unique in the run and encodes the stream; see GetStreamIndex.
	ID        uint64
	SizeBytes int64
	Type      string
}

// GetStreamIndex returns the index of the stream that a document ID belongs to.
func GetStreamIndex(documentID uint64) int { return int(documentID >> sequenceBits) }

func getSequence(documentID uint64) int { return int(documentID & (1<<sequenceBits - 1)) }

// Arrivals iterates over the requests of a run in order of time.
type Arrivals struct {
	seed                   uint64
	end                    time.Duration
	shardIndex, shardCount uint64
	sources                sourceHeap
}

// NewArrivals returns shard shardIndex of shardCount of the arrivals for
// w.Seed. The union of the shards does not depend on shardCount, and no
// stream's arrivals depend on another stream's.
func (w *Workload) NewArrivals(shardIndex, shardCount int) *Arrivals {
	arrivals := &Arrivals{seed: w.Seed, end: w.End(), shardIndex: uint64(shardIndex), shardCount: uint64(shardCount)}
	for index := range w.Streams {
		source := w.newSource(index)
		source.advance(arrivals.end)
		arrivals.sources = append(arrivals.sources, source)
	}
	heap.Init(&arrivals.sources)
	return arrivals
}

// Next returns the next arrival, or false once traffic has stopped.
func (a *Arrivals) Next() (Arrival, bool) {
	for {
		source := a.sources[0]
		at, id := source.nextAt, source.nextID
		if at >= a.end {
			return Arrival{}, false
		}
		source.nextID++
		source.advance(a.end)
		heap.Fix(&a.sources, 0)
		if a.shardCount == 1 || mixBits(id)%a.shardCount == a.shardIndex {
			return source.describe(a.seed, at, id), true
		}
	}
}

// CountMeasuredRequests returns, by stream, the number of requests after warm-up for w.Seed.
func (w *Workload) CountMeasuredRequests() []int {
	counts, arrivals := make([]int, len(w.Streams)), w.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if arrival.At >= w.Warmup() {
			counts[arrival.Stream]++
		}
	}
	return counts
}

// source is one stream's Poisson process, whose rate is piecewise constant.
type source struct {
	nextAt time.Duration
	nextID uint64
	// rate, in requests per second, applies until rateUntil.
	rate      float64
	rateUntil time.Duration

	stream                 *Stream
	documents              documentList
	random                 *rand.Rand
	burstPhase             time.Duration
	rateEvents, sizeEvents eventSchedule
	typeNames              []string
	typeProbabilities      []float64
}

func (w *Workload) newSource(index int) *source {
	stream := &w.Streams[index]
	s := &source{
		nextID:     uint64(index) << sequenceBits,
		stream:     stream,
		documents:  w.Documents,
		random:     rand.New(rand.NewPCG(w.Seed, hashDraw(w.Seed, drawArrivals, uint64(index)))),
		rateEvents: w.selectEvents(EventRate, stream.Name),
		sizeEvents: w.selectEvents(EventSize, stream.Name),
		typeNames:  slices.Sorted(maps.Keys(stream.Types)),
	}
	for _, name := range s.typeNames {
		s.typeProbabilities = append(s.typeProbabilities, stream.Types[name])
	}
	if burst := stream.Burst; burst != nil {
		s.burstPhase = fromSeconds((burst.OnSeconds + burst.OffSeconds) * drawUniform(w.Seed, drawBurstPhase, uint64(index)))
	}
	return s
}

// advance moves nextAt to the following arrival, or to end or later. A gap that
// crosses a rate change is redrawn there, which is exact for a memoryless process.
func (s *source) advance(end time.Duration) {
	if recorded := s.stream.Recorded; recorded != nil {
		s.nextAt = end
		if sequence := getSequence(s.nextID); sequence < len(recorded) {
			s.nextAt = recorded[sequence].At
		}
		return
	}
	for s.nextAt < end {
		if s.nextAt >= s.rateUntil {
			s.rate, s.rateUntil = s.evaluateRate(s.nextAt)
			s.rateUntil = min(s.rateUntil, end)
		}
		if gapSeconds := s.random.ExpFloat64() / s.rate; gapSeconds < (s.rateUntil - s.nextAt).Seconds() {
			s.nextAt += fromSeconds(gapSeconds)
			return
		}
		s.nextAt = s.rateUntil
	}
}

// evaluateRate returns the rate at an instant and the next instant at which it changes.
func (s *source) evaluateRate(at time.Duration) (rate float64, until time.Duration) {
	rate, until = s.rateEvents.evaluate(at)
	rate *= s.stream.Rate
	if burst := s.stream.Burst; burst != nil {
		on := fromSeconds(burst.OnSeconds)
		period := on + fromSeconds(burst.OffSeconds)
		rate *= burst.ComputeBaseFactor()
		if position := (at + s.burstPhase) % period; position < on {
			rate *= burst.Factor
			until = min(until, at+on-position)
		} else {
			until = min(until, at+period-position)
		}
	}
	if series := s.stream.RateSeries; series != nil {
		step := fromSeconds(series.StepSeconds)
		rate *= series.Factors[int(at/step)%len(series.Factors)]
		until = min(until, (at/step+1)*step)
	}
	return rate, until
}

// ComputeBaseFactor returns the rate between bursts as a multiple of the mean rate.
func (b *Burst) ComputeBaseFactor() float64 {
	return (b.OnSeconds + b.OffSeconds) / (b.Factor*b.OnSeconds + b.OffSeconds)
}

func (s *source) describe(seed uint64, at time.Duration, id uint64) Arrival {
	if s.stream.Recorded != nil {
		recorded := s.stream.Recorded[getSequence(id)]
		return Arrival{At: at, Stream: GetStreamIndex(id), ID: id, SizeBytes: recorded.SizeBytes, Type: recorded.Type}
	}
	size := s.stream.SizeKiB
	sizeFactor, _ := s.sizeEvents.evaluate(at)
	sizeKiB := min(size.Max, size.Median*sizeFactor*math.Exp(size.Sigma*drawNormal(seed, drawSize, id)))
	typeIndex := 0
	for remaining := drawUniform(seed, drawType, id); typeIndex < len(s.typeNames)-1; typeIndex++ {
		if remaining -= s.typeProbabilities[typeIndex]; remaining < 0 {
			break
		}
	}
	arrival := Arrival{At: at, Stream: GetStreamIndex(id), ID: id, SizeBytes: max(1, int64(sizeKiB*1024+0.5)), Type: s.typeNames[typeIndex]}
	if candidates := s.documents.selectForStream(s.stream, arrival.Type); len(candidates) > 0 {
		arrival.SizeBytes = candidates[hashDraw(seed, drawSize, id)%uint64(len(candidates))].SizeBytes
	}
	return arrival
}

type sourceHeap []*source

func (h sourceHeap) Len() int           { return len(h) }
func (h sourceHeap) Less(i, j int) bool { return h[i].nextAt < h[j].nextAt }
func (h sourceHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sourceHeap) Push(x any)        { *h = append(*h, x.(*source)) }

func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
