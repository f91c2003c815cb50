package predictor

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// trueStage generates batches whose costs follow a power law with padding,
// which the profile can only approximate.
type trueStage struct {
	model                            *Model
	profile                          *Profile
	random                           *rand.Rand
	setupMs, itemMs, sizeMs          float64
	exponent, padding                float64
	itemSigma, batchSigma, stallRate float64
	scale                            float64
}

var typeFactors = map[string]float64{"pdf": 1, "office": 0.7, "scan": 2.5}

func newTrueStage() *trueStage {
	model := NewModel()
	return &trueStage{
		model: model, profile: model.ProfileOf("v1"), random: rand.New(rand.NewPCG(1, 2)),
		setupMs: 7, itemMs: 0.5, sizeMs: 0.7, exponent: 1.1, itemSigma: 0.3, batchSigma: 0.04, scale: 1,
	}
}

func (s *trueStage) drawNoise(sigma float64) float64 {
	return math.Exp(sigma*s.random.NormFloat64() - sigma*sigma/2)
}

// drawBatch returns a batch with its mean and its actual run time.
func (s *trueStage) drawBatch() (documents []Document, mean, actual time.Duration) {
	terms := make([]float64, 1+s.random.IntN(64))
	factors := make([]float64, len(terms))
	for i := range terms {
		sizeKiB := 100 * math.Exp(s.random.NormFloat64())
		documentType := []string{"pdf", "office", "scan"}[s.random.IntN(3)]
		documents = append(documents, s.model.DescribeDocument(0, int64(sizeKiB*1024), documentType))
		terms[i], factors[i] = math.Pow(sizeKiB/100, s.exponent), typeFactors[documentType]
	}
	meanMs, actualMs, largest := s.setupMs, s.setupMs, slices.Max(terms)
	for i, term := range terms {
		costMs := factors[i] * (s.itemMs + s.sizeMs*(term+s.padding*(largest-term)))
		meanMs += costMs
		actualMs += costMs * s.drawNoise(s.itemSigma)
	}
	actualMs *= s.scale * s.drawNoise(s.batchSigma)
	if s.random.Float64() < s.stallRate {
		actualMs += 2000
	}
	return documents, time.Duration(meanMs * s.scale * 1e6), time.Duration(actualMs * 1e6)
}

// train spreads count batches over equally fast replicas.
func (s *trueStage) train(replicas []Replica, count int) {
	for i := range count {
		documents, _, actual := s.drawBatch()
		s.profile.Observe(documents, &replicas[i%len(replicas)], actual)
	}
}

// measureError returns the mean relative error of the predicted mean.
func (s *trueStage) measureError(replica *Replica) float64 {
	const sampleCount = 500
	var sum float64
	for range sampleCount {
		documents, mean, _ := s.drawBatch()
		sum += math.Abs(float64(s.profile.PredictBatch(documents, replica).Mean)/float64(mean) - 1)
	}
	return sum / sampleCount
}

func TestProfileLearnsCostsFromAColdStart(t *testing.T) {
	for name, change := range map[string]func(*trueStage){
		"superlinear sizes": func(*trueStage) {},
		"padding":           func(s *trueStage) { s.exponent, s.padding = 0.5, 0.5 },
		"setup dominates":   func(s *trueStage) { s.setupMs, s.sizeMs = 200, 0 },
		"no setup":          func(s *trueStage) { s.setupMs = 0 },
		"seconds per item":  func(s *trueStage) { s.scale = 1000 },
		"microseconds":      func(s *trueStage) { s.scale = 0.01 },
		"frequent stalls":   func(s *trueStage) { s.stallRate = 0.02 },
	} {
		t.Run(name, func(t *testing.T) {
			stage, replicas := newTrueStage(), make([]Replica, 10)
			change(stage)
			stage.train(replicas, 200)
			early := stage.measureError(&replicas[0])
			stage.train(replicas, 5000)
			if late := stage.measureError(&replicas[0]); early > 0.1 || late > 0.04 {
				t.Errorf("error is %.3f after 200 batches and %.3f after 5200, expected at most 0.1 and 0.04", early, late)
			}
		})
	}
}

func TestProfileSeparatesSetupPaddingAndNoise(t *testing.T) {
	stage := newTrueStage()
	stage.exponent, stage.padding = 0.5, 0.5
	stage.train(make([]Replica, 10), 20000)
	batchVariance, itemVariance := stage.profile.BatchVariance(), stage.profile.noise.Item
	for name, values := range map[string][2]float64{
		"setup in ms": {stage.profile.SetupCost().Seconds() * 1000, stage.setupMs},
		"padding":     {stage.profile.Padding(), stage.padding},
		"batch sigma": {math.Sqrt(batchVariance), stage.batchSigma},
		"item sigma":  {math.Sqrt(itemVariance), stage.itemSigma},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.25 {
			t.Errorf("%s is %.3f, expected %.3f within 25%%", name, values[0], values[1])
		}
	}
}

func TestProfileLearnsACostThatFollowsTheInputLength(t *testing.T) {
	stage, replica := newTrueStage(), &Replica{}
	drawDocument := func(inputBytes float64) Document {
		return stage.model.DescribeDocument(0, int64(1e5*stage.drawNoise(1)), "").WithInput(int(inputBytes))
	}
	const costPerByte = 100 * time.Nanosecond
	for range 3000 {
		documents, runTime := make([]Document, 1+stage.random.IntN(16)), 5*time.Millisecond
		for i := range documents {
			inputBytes := 2e4 * stage.drawNoise(1)
			documents[i] = drawDocument(inputBytes)
			runTime += time.Duration(inputBytes) * costPerByte
		}
		stage.profile.Observe(documents, replica, runTime)
		stage.profile.Recenter([]*Replica{replica})
	}
	for _, inputBytes := range []float64{5e3, 1e5} {
		got, expected := stage.profile.PredictItem(drawDocument(inputBytes)).Mean, time.Duration(inputBytes)*costPerByte
		if math.Abs(float64(got)/float64(expected)-1) > 0.15 {
			t.Errorf("ItemCost = %v for an input of %v bytes, expected %v within 15%%", got, inputBytes, expected)
		}
	}
}

func TestProfileFollowsDriftWithinAHundredBatches(t *testing.T) {
	for _, scale := range []float64{1.1, 5, 0.2} {
		stage, replicas := newTrueStage(), make([]Replica, 50)
		stage.train(replicas, 5000)
		stage.scale = scale
		stage.train(replicas, 100)
		if got := stage.measureError(&Replica{}); got > 0.04 {
			t.Errorf("error is %.3f after costs were multiplied by %v, expected at most 0.04", got, scale)
		}
	}
}

func TestSlowReplicaDoesNotChangeTheProfile(t *testing.T) {
	stage, healthy := newTrueStage(), make([]Replica, 20)
	stage.train(healthy, 3000)
	var slow Replica
	for range 4 {
		documents, _, actual := stage.drawBatch()
		stage.profile.Observe(documents, &slow, 5*actual)
		stage.train(healthy, len(healthy))
	}
	if got := slow.Slowdown(); got < 4 || got > 6 {
		t.Errorf("Slowdown() = %.2f after 4 batches, expected about 5", got)
	}
	if got := stage.measureError(&healthy[0]); got > 0.04 {
		t.Errorf("error on a healthy replica is %.3f, expected at most 0.04", got)
	}
}

func TestVersionsHaveSeparateProfiles(t *testing.T) {
	stage, replicas := newTrueStage(), make([]Replica, 5)
	stage.train(replicas, 2000)
	old := stage.profile
	oldSetup := old.SetupCost()
	stage.profile, stage.scale = stage.model.ProfileOf("v2"), 3
	if stage.profile.IsWarm() || stage.profile.SetupCost() != oldSetup {
		t.Error("a new version must start cold, from the primary curve")
	}
	stage.train(replicas, 500)
	if got := stage.measureError(&replicas[0]); got > 0.05 {
		t.Errorf("error of the new version is %.3f, expected at most 0.05", got)
	}
	if old.SetupCost() != oldSetup || stage.model.ProfileOf("v1") != old {
		t.Error("the old version's profile changed")
	}
	for i := range 100 {
		stage.model.ProfileOf(fmt.Sprint(i))
	}
	if got := len(stage.model.versions); got != maxVersions {
		t.Errorf("%d profiles are kept, expected %d", got, maxVersions)
	}
}

func TestPredictionsAreFiniteAndPositiveOnDegenerateSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	runTimes := []time.Duration{math.MinInt64, 0, 1, time.Millisecond, math.MaxInt64}
	sizes := []int64{math.MinInt64, 0, 1, 1 << 20, math.MaxInt64}
	for trial := range 50 {
		model := NewModel()
		profile, replica := model.ProfileOf(""), &Replica{}
		for range 1000 {
			// Low trial numbers repeat one sample; high ones mix all extremes.
			documents := make([]Document, 1+random.IntN(1+trial))
			for i := range documents {
				documents[i] = model.DescribeDocument(0, sizes[(trial+random.IntN(1+trial/10))%len(sizes)], "pdf")
			}
			profile.Observe(documents, replica, runTimes[(trial/2+random.IntN(1+trial/10))%len(runTimes)])
			prediction := profile.PredictBatch(documents, replica)
			isValid := profile.curve.isValid() && profile.noise.isValid() && model.classes.classes[documents[0].class].isValid()
			if !isValid || prediction.Mean <= 0 || prediction.Deviation < 0 {
				t.Fatalf("trial %d: prediction %+v from curve %+v", trial, prediction, profile.curve)
			}
		}
	}
}

func TestFrequentTypesDisplaceRareOnesInBoundedMemory(t *testing.T) {
	model := NewModel()
	for i := range 20 * typeEpochUses {
		model.DescribeDocument(0, 0, fmt.Sprint("rare-", i/minTypeUses))
	}
	for i := range 2 * typeEpochUses {
		model.DescribeDocument(0, 0, fmt.Sprint("unique-", i))
		model.DescribeDocument(0, 0, "frequent")
	}
	if model.DescribeDocument(0, 0, "frequent").typeSlot == 0 {
		t.Error("the frequent type has no slot")
	}
	require.LessOrEqual(t, len(model.types.candidates), maxTypeCandidates)
}

func TestSnapshotSurvivesEncoding(t *testing.T) {
	stage := newTrueStage()
	if stage.model.TakeSnapshot().IsWarm() || (Snapshot{}).IsWarm() {
		t.Error("a snapshot without observations is warm")
	}
	stage.train(make([]Replica, 5), 500)
	encoded, err := NewSnapshot(stage.model.TakeSnapshot()).MarshalBinary()
	require.NoError(t, err)
	var decoded Snapshot
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	restored := NewModel()
	restored.Restore(decoded.Stage(0), 1)
	expected := stage.profile.PredictItem(stage.model.DescribeDocument(0, 300<<10, "scan")).Mean
	require.True(t, decoded.IsWarm())
	require.Equal(t, stage.model.TakeSnapshot(), decoded.Stage(0))
	got := decoded.ItemCost(0, 0, 300<<10, "scan")
	require.InEpsilon(t, expected, got, 0.05)
	require.Equal(t, got, restored.ProfileOf("v1").PredictItem(restored.DescribeDocument(0, 300<<10, "scan")).Mean)
}

func FuzzUnmarshalBinary(f *testing.F) {
	encoded, _ := NewSnapshot(NewModel().TakeSnapshot(), NewModel().TakeSnapshot()).MarshalBinary()
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Add([]byte{encodingVersion, 200})
	f.Add(append(encoded[:2+typeSlotCount:2+typeSlotCount], make([]byte, len(encoded)/2)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var snapshot Snapshot
		if snapshot.UnmarshalBinary(data) != nil {
			return
		}
		for stage := range snapshot.StageCount() {
			if snapshot.SetupCost(stage) <= 0 || snapshot.ItemCost(stage, 0, 1<<20, "pdf") <= 0 {
				t.Errorf("stage %d of an accepted snapshot has a cost that is not positive", stage)
			}
		}
	})
}

// In the files, stage n has a setup of 5n ms, and items of n ms for "pdf" and 3n ms for "scan".
func TestEarlierEncodingsStillOpen(t *testing.T) {
	checkEncodedModel(t, "testdata/version-1.bin")
	checkEncodedModel(t, "testdata/version-2.bin")
}

func checkEncodedModel(t *testing.T, path string) {
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	var snapshot Snapshot
	require.NoError(t, snapshot.UnmarshalBinary(encoded))
	require.True(t, snapshot.IsWarm())
	require.InEpsilon(t, 10*time.Millisecond, snapshot.SetupCost(1), 0.05)
	require.InEpsilon(t, 6*time.Millisecond, snapshot.ItemCost(1, 0, 100<<10, "scan"), 0.05)

	// This model gives "scan" another slot than the file does.
	model := NewModel()
	for range minTypeUses {
		model.DescribeDocument(0, 0, "scan")
	}
	costs := model.SumRouteCosts([]*StageSnapshot{snapshot.Stage(0), snapshot.Stage(1)})
	require.InEpsilon(t, 9*time.Millisecond, costs.ItemCost(model.DescribeDocument(0, 100<<10, "scan")), 0.05)
}

// A new stage runs single requests first, which cannot tell its setup from its item
// cost, and the shortest of them end first.
func TestNoisyColdStartFindsTheSplitBetweenSetupAndItems(t *testing.T) {
	type batch struct {
		documents     []Document
		meanMs, runMs float64
	}
	badCount := 0
	for seed := range uint64(300) {
		random, model := rand.New(rand.NewPCG(seed, 3)), NewModel()
		profile, replica := model.ProfileOf(""), &Replica{}
		setupMs, itemSigma := 100*math.Exp(5*random.Float64()-2), 0.1+0.6*random.Float64()
		workerCount := 4 << random.IntN(6)
		batches := make([]batch, 400+4*workerCount)
		for index := range batches {
			drawn := batch{meanMs: setupMs, runMs: setupMs}
			for range 1 + random.IntN(min(1+index/workerCount, 12)) {
				size := math.Exp(random.NormFloat64())
				drawn.documents = append(drawn.documents, model.DescribeDocument(0, int64(1e5*size), []string{"pdf", "scan"}[random.IntN(2)]))
				drawn.meanMs += 50 + 50*size
				drawn.runMs += (50 + 50*size) * math.Exp(itemSigma*random.NormFloat64()-itemSigma*itemSigma/2)
			}
			batches[index] = drawn
		}
		slices.SortFunc(batches[:workerCount], func(a, b batch) int { return cmp.Compare(a.runMs, b.runMs) })
		var errorSum float64
		for index, next := range batches {
			if index >= len(batches)-100 {
				errorSum += math.Abs(profile.PredictBatch(next.documents, replica).Mean.Seconds()*1000/next.meanMs - 1)
			}
			profile.Observe(next.documents, replica, time.Duration(next.runMs*float64(time.Millisecond)))
			profile.Recenter([]*Replica{replica})
		}
		if errorSum/100 > 0.12 {
			badCount++
		}
	}
	require.Zero(t, badCount, "cold starts of 300 whose mean error stayed above 12%")
}

func TestFrequentStallsDoNotMakeAReplicaSlow(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 2)), NewModel()
	profile, replicas, documents := model.ProfileOf(""), make([]Replica, 8), make([]Document, 4)
	for index := range 40_000 {
		replica, runTime := &replicas[index%len(replicas)], time.Duration(float64(20*time.Millisecond)*(1+0.05*random.NormFloat64()))
		if random.IntN(10) == 0 {
			runTime += 60 * time.Millisecond
		}
		if profile.Observe(documents, replica, runTime); index > 1000 {
			require.Less(t, replica.Slowdown(), 1.75, "after %d batches", index)
		}
	}
}

func TestProfileFollowsAChangeOfTheItemCostAlone(t *testing.T) {
	for _, replicaCount := range []int{2, 20} {
		random, profile := rand.New(rand.NewPCG(1, 2)), NewModel().ProfileOf("")
		replicas := make([]*Replica, replicaCount)
		for index := range replicas {
			replicas[index] = &Replica{}
		}
		observe := func(batchCount int, itemMs float64) {
			for index := range batchCount {
				documents := make([]Document, 1+random.IntN(4))
				runMs := (2 + itemMs*float64(len(documents))) * (1 + 0.05*random.NormFloat64())
				profile.Observe(documents, replicas[index%replicaCount], time.Duration(runMs*float64(time.Millisecond)))
				profile.Recenter(replicas)
			}
		}
		observe(5000, 0.1)
		observe(150, 80)
		require.InEpsilon(t, 80*time.Millisecond, profile.PredictItem(Document{}).Mean, 0.2)
	}
}
