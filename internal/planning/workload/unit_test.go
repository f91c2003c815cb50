package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func loadFused(t *testing.T, groups string) *Workload {
	t.Helper()
	w, err := LoadBuiltin("reference")
	require.NoError(t, err)
	require.NoError(t, w.Fuse(groups))
	return w
}

func TestFuseNamesEachGroupAfterItsRange(t *testing.T) {
	for groups, expected := range map[string][]string{
		"none":                              {"decode", "scan", "extract", "classify", "redact", "index"},
		"max":                               {"decode..redact", "index"},
		"decode..extract, classify..redact": {"decode..extract", "classify..redact", "index"},
	} {
		var names []string
		for _, unit := range loadFused(t, groups).ListUnits() {
			names = append(names, unit.Name)
		}
		require.Equal(t, expected, names)
	}
}

func TestFuseNamesTheCauseOfAnInvalidGroup(t *testing.T) {
	for groups, expected := range map[string]string{
		"":                           "FIRST..LAST",
		"decode":                     "FIRST..LAST",
		"scan..decode":               "FIRST comes before LAST",
		"decode..other":              `among the stages ["decode"`,
		"decode..scan,scan..extract": `stage "scan" is in both`,
		"redact..index":              `stage "index" has an external effect`,
	} {
		require.ErrorContains(t, loadFused(t, FuseNone).Fuse(groups), expected)
	}
}

func TestMergesRespectEffects(t *testing.T) {
	w := loadFused(t, FuseNone)
	require.Equal(t, []string{"decode..extract", "scan..classify", "scan..extract,classify..redact"}, loadFused(t, "scan..extract").ListMerges())
	w.Stages[1].Effect, w.Stages[3].Effect = "at_most_once", "idempotent"
	require.Equal(t, []string{"classify..redact"}, w.ListMerges())
	w.Stages[4].Effect = "idempotent"
	require.Empty(t, w.ListMerges())
	require.NoError(t, w.Fuse(FuseMax))
	require.Len(t, w.ListUnits(), 6)
}

func TestFusedBatchCostsTheSumOfItsMembers(t *testing.T) {
	separate, fused := loadFused(t, FuseNone), loadFused(t, "scan..classify")
	for _, w := range []*Workload{separate, fused} {
		w.Noise = Noise{RequestSigma: w.Noise.RequestSigma}
		w.Events = []Event{{Kind: EventCost, Target: "extract", Factor: 3}}
	}
	documents := []Document{fused.NewDocument(1, 50_000, "scan"), fused.NewDocument(2, 900_000, "office")}
	expected := BatchCost{}.Total()
	for stage := 1; stage <= 3; stage++ {
		expected += separate.NewReplica(stage, 0).DrawBatchCost(separate.Warmup(), documents).Total()
	}
	require.Equal(t, expected, fused.NewReplica(1, 0).DrawBatchCost(fused.Warmup(), documents).Total())
}

func TestPoisonAndFaultsFindTheGroupOfTheirStage(t *testing.T) {
	w := loadFused(t, "scan..classify")
	w.Streams[0].Poison = &Poison{Probability: 1, Stage: "extract", Mode: PoisonCrash}
	for unit, expected := range []PoisonMode{PoisonNone, PoisonCrash, PoisonNone} {
		require.Equal(t, expected, w.NewReplica(unit, 0).FindItemResult(w.NewDocument(7, 1, "")).Poison)
	}
	require.Equal(t, []int{1, 1, 2, -1}, []int{w.FindUnit("classify"), w.FindUnit("scan..classify"), w.FindUnit("redact"), w.FindUnit("*")})
}

func TestOutputBytesReplacesPayloadBytes(t *testing.T) {
	w, err := LoadBuiltin("wide")
	require.NoError(t, err)
	require.Equal(t, []int{8192, 256}, []int{w.GetOutputBytes(0), w.GetOutputBytes(5)})
	w.Stages[0].OutputBytes = new(-1)
	require.ErrorContains(t, w.Validate(), "output_bytes must be between 0 and 262144")
}

func TestThrottleNeedsAShareAndADispatcherNeedsAStage(t *testing.T) {
	w, err := LoadBuiltin("gray")
	require.NoError(t, err)
	w.Faults[0].Factor, w.Faults[1].Target = 1, "dispatcher:*"
	require.ErrorContains(t, w.Validate(), "factor of a throttle must be above 0 and below 1")
	require.ErrorContains(t, w.Validate(), "must name a stage, as dispatcher:STAGE")
}
