package sim

import (
	"testing"

	"example.com/vireo/internal/workload"
)

func loadWorkload(tb testing.TB, name string) *workload.Workload {
	tb.Helper()
	w, err := workload.LoadBuiltin(name)
	if err != nil {
		tb.Fatal(err)
	}
	return w
}

// BenchmarkReference simulates ten seconds of the reference workload.
func BenchmarkReference(b *testing.B) {
	w := loadWorkload(b, "reference")
	w.WarmupSeconds, w.DurationSeconds = 2, 8
	config := Config{Workload: w, Fleet: workload.Fleet{{{100, 135, 175, 130, 120, 110}}}, Platform: NewLocalPlatform()}
	for b.Loop() {
		if _, err := Run(b.Context(), config); err != nil {
			b.Fatal(err)
		}
	}
}
