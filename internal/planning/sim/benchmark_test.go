package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func BenchmarkRun(b *testing.B) {
	for name, fleet := range map[string]workload.Fleet{"reference": {{{82, 105, 147, 101, 102, 83}}}, "demo": {{{4, 5, 7, 5, 5, 4}}}} {
		b.Run(name, func(b *testing.B) {
			w, err := workload.LoadBuiltin(name)
			require.NoError(b, err)
			w.WarmupSeconds, w.DurationSeconds = 2, 3
			for b.ReportAllocs(); b.Loop(); {
				_, err := Run(b.Context(), Config{Workload: w, Fleet: fleet, Platform: NewLocalPlatform()})
				require.NoError(b, err)
			}
		})
	}
}
