package predictor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testxfail"
)

// trueStream gives the cost of a stream's documents, which all streams send with the same size and type.
type trueStream struct{ usualMs, costlyMs, costlyShare float64 }

func (s trueStream) computeMean() time.Duration {
	return time.Duration(1e6 * (s.usualMs + s.costlyShare*(s.costlyMs-s.usualMs)))
}

// observeStreams runs batches of 1 to 8 documents, each drawn from two of the streams, with a setup of 5 ms.
func observeStreams(model *Model, streams []trueStream, batchCount int) {
	random, replicas := rand.New(rand.NewPCG(1, 2)), []*Replica{{}, {}, {}, {}, {}}
	for index := range batchCount {
		pair := [2]int{random.IntN(len(streams)), random.IntN(len(streams))}
		documents, runMs := make([]Document, 1+random.IntN(8)), 5.0
		for i := range documents {
			stream := pair[random.IntN(2)]
			documents[i] = model.DescribeDocument(stream, 1e5, "pdf")
			if random.Float64() < streams[stream].costlyShare {
				runMs += streams[stream].costlyMs
			} else {
				runMs += streams[stream].usualMs
			}
		}
		model.ProfileOf("").Observe(documents, replicas[random.IntN(len(replicas))], time.Duration(1e6*runMs*(1+0.03*random.NormFloat64())))
		if index%10 == 0 {
			model.Primary().Recenter(replicas)
			model.RecenterClasses()
		}
	}
}

func transmitSnapshot(t *testing.T, model *Model) (decoded Snapshot, byteCount int) {
	encoded, err := NewSnapshot(model.TakeSnapshot(), NewModel().TakeSnapshot()).MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	require.Empty(t, decoded.Stage(1).classes)
	return decoded, len(encoded)
}

func TestStreamsOfOneTypeKeepTheirOwnDistributions(t *testing.T) {
	steady := trueStream{usualMs: 10}
	for name, other := range map[string]trueStream{
		"much cheaper":         {usualMs: 0.5},
		"much costlier":        {usualMs: 300},
		"rare costly mode":     {1, 200, 0.02},
		"frequent costly mode": {0.1, 120, 1.0 / 6},
		"equal modes":          {0.1, 120, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			model, successor := NewModel(), NewModel()
			observeStreams(model, []trueStream{steady, other}, 4000)
			snapshot, _ := transmitSnapshot(t, model)
			require.InEpsilon(t, steady.computeMean(), snapshot.ItemCost(0, 0, 1e5, "pdf"), minListedDifference)
			require.InEpsilon(t, other.computeMean(), snapshot.ItemCost(0, 1, 1e5, "pdf"), 0.35)

			prediction := model.Primary().PredictItem(model.DescribeDocument(0, 1e5, "pdf"))
			require.InEpsilon(t, steady.computeMean(), prediction.Mean, 0.05)
			require.Less(t, math.Sqrt(prediction.Variance), 0.2*float64(prediction.Mean))

			successor.Restore(snapshot.Stage(0), 2)
			document := successor.DescribeDocument(1, 1e5, "pdf")
			routeCosts := successor.SumRouteCosts([]*StageSnapshot{snapshot.Stage(0)})
			require.Equal(t, snapshot.ItemCost(0, 1, 1e5, "pdf"), successor.Primary().PredictItem(document).Mean)
			require.InEpsilon(t, snapshot.ItemCost(0, 1, 1e5, "pdf"), routeCosts.ItemCost(document), 0.05)
		})
	}
}

func TestChangeOfOneStreamLeavesTheOthersAlone(t *testing.T) {
	model := NewModel()
	observeStreams(model, []trueStream{{usualMs: 2}, {usualMs: 2}}, 3000)
	for _, changed := range []trueStream{{usualMs: 100}, {usualMs: 2}, {2, 200, 0.1}} {
		observeStreams(model, []trueStream{{usualMs: 2}, changed}, 2000)
		require.InEpsilon(t, 2*time.Millisecond, model.Primary().PredictItem(model.DescribeDocument(0, 1e5, "pdf")).Mean, 0.15, changed)
		require.InEpsilon(t, changed.computeMean(), model.Primary().PredictItem(model.DescribeDocument(1, 1e5, "pdf")).Mean, 0.25, changed)
	}
}

func TestSnapshotOfManyStreamsIsSmallAndListsTheMostUnusual(t *testing.T) {
	model, streams := NewModel(), make([]trueStream, 4000)
	for index := range streams {
		streams[index].usualMs = float64(1 + index%3)
	}
	streams[2500].usualMs = 40
	observeStreams(model, streams, 100_000)
	snapshot, byteCount := transmitSnapshot(t, model)
	require.Less(t, byteCount, 2100)
	require.InEpsilon(t, 40*time.Millisecond, snapshot.ItemCost(0, 2500, 1e5, "pdf"), 0.3)
	require.InEpsilon(t, 2*time.Millisecond, snapshot.ItemCost(0, AnyStream, 1e5, "pdf"), 0.3)
}

func TestTypesHaveTheirOwnSizeExponents(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 2)), NewModel()
	profile, exponents := model.ProfileOf(""), map[string]float64{"png": 0.2, "pdf": 1.2}
	computeCost := func(sizeBytes float64, documentType string) time.Duration {
		return time.Duration(1e7 * math.Pow(sizeBytes/1e5, exponents[documentType]))
	}
	for range 3000 {
		documents, runTime := make([]Document, 1+random.IntN(4)), time.Millisecond
		for i := range documents {
			sizeBytes, documentType := 1e5*math.Exp(random.NormFloat64()), []string{"png", "pdf"}[random.IntN(2)]
			documents[i] = model.DescribeDocument(0, int64(sizeBytes), documentType)
			runTime += computeCost(sizeBytes, documentType)
		}
		profile.Observe(documents, &Replica{}, runTime)
	}
	for documentType := range exponents {
		require.InEpsilon(t, computeCost(1e6, documentType), profile.PredictItem(model.DescribeDocument(0, 1e6, documentType)).Mean, 0.1)
	}
}

func TestCostlyDocumentsOfANewStreamDoNotSlowTheStage(t *testing.T) {
	model, replicas := NewModel(), []*Replica{{}, {}, {}, {}}
	profile := model.Primary()
	observe := func(stream, count int, runTime time.Duration) Document {
		document := model.DescribeDocument(stream, 1000, "")
		for index := range count {
			profile.Observe([]Document{document}, replicas[index%len(replicas)], runTime)
			profile.Recenter(replicas)
		}
		return document
	}
	cheap := observe(0, 100, 30*time.Millisecond)
	costly := observe(1, 32, 1500*time.Millisecond)
	require.InEpsilon(t, 30*time.Millisecond, profile.PredictBatch([]Document{cheap}, replicas[0]).Mean, 0.5)
	require.InEpsilon(t, 1500*time.Millisecond, profile.PredictBatch([]Document{costly}, replicas[0]).Mean, 0.3)
}

// predictAfterCostlyBatches returns the run times of one stream's item of 10 ms, and of another's batch of 4 s that has just run alone.
func predictAfterCostlyBatches(wasCheapBefore bool) (cheapTime, costlyTime time.Duration) {
	model, replicas := NewModel(), []*Replica{{}, {}, {}, {}}
	profile, cheap, costly := model.Primary(), model.DescribeDocument(0, 1000, ""), model.DescribeDocument(1, 1000, "")
	for index := range 120 {
		profile.Observe([]Document{cheap}, replicas[index%len(replicas)], 10*time.Millisecond)
		if wasCheapBefore {
			profile.Observe([]Document{costly}, replicas[index%len(replicas)], 10*time.Millisecond)
		}
	}
	for index := range 60 {
		profile.Observe([]Document{costly, costly, costly, costly}, replicas[index%len(replicas)], 4*time.Second)
		profile.Recenter(replicas)
	}
	return profile.PredictBatch([]Document{cheap}, replicas[0]).Mean, profile.PredictBatch([]Document{costly, costly, costly, costly}, replicas[0]).Mean
}

func TestCostlyBatchesOfANewStreamDoNotSlowTheStage(t *testing.T) {
	cheapTime, costlyTime := predictAfterCostlyBatches(false)
	require.InEpsilon(t, 10*time.Millisecond, cheapTime, 0.5)
	require.InEpsilon(t, 4*time.Second, costlyTime, 0.3)
}

func TestStreamThatBecomesCostlyDoesNotSlowTheStage(t *testing.T) {
	cheapTime, costlyTime := predictAfterCostlyBatches(true)
	require.InEpsilon(t, 4*time.Second, costlyTime, 0.3)
	testxfail.ExpectFailure(t, "HF8", func(t assert.TestingT) { assert.InEpsilon(t, 10*time.Millisecond, cheapTime, 0.5) })
}

// A class whose batches were all outliers is uncertain again, and then takes the whole error of its next batch.
func TestSlowBatchDoesNotInflateTheCostOfItsSmallestPart(t *testing.T) {
	const itemCost, slowdown = 20 * time.Millisecond, 4
	model, replica := NewModel(), &Replica{}
	profile, rare, frequent := model.Primary(), model.DescribeDocument(0, 1000, ""), model.DescribeDocument(1, 1000, "")
	for index := range 2000 {
		documents := slices.Repeat([]Document{[]Document{rare, frequent}[index%2]}, 1+index%7)
		profile.Observe(documents, replica, 5*time.Millisecond+time.Duration(len(documents))*itemCost)
	}
	model.classes.classes[rare.class].factorVariance = scaleVariance
	profile.Observe(append(slices.Repeat([]Document{frequent}, 7), rare), replica, slowdown*(5*time.Millisecond+8*itemCost))
	require.Less(t, profile.PredictItem(rare).Mean, itemCost*slowdown*11/10)
}
