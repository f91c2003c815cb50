package property

import (
	"encoding/csv"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Any change of timing moves the losses, most of all where a workload already violates a property. A decline must exceed that noise.
const (
	// A loss has declined once it exceeds both its limit and its recorded value by declineMargin times the larger, up to maxDeclineMargin.
	declineMargin, maxDeclineMargin = 1.5, 0.1
	// A property has declined once it holds on over toleratedFlipShare fewer of the workloads.
	toleratedFlipShare = 0.05
)

// record is a CSV file whose first row names the columns, and whose first column names the rows.
type record [][]string

func readRecord(t *testing.T, path string) record {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	return rows
}

func (r record) write(t *testing.T, path string) {
	file, err := os.Create(path)
	require.NoError(t, err)
	require.NoError(t, csv.NewWriter(file).WriteAll(r))
	require.NoError(t, file.Close())
}

func parseNumber(t *testing.T, text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	require.NoError(t, err)
	return number
}

func formatLoss(loss float64) string { return fmt.Sprintf("%.5f", loss) }

func hasDeclined(recorded, measured, limit float64) bool {
	base := max(recorded, limit)
	return measured > base+min(declineMargin*base, maxDeclineMargin)
}

func TestDeclineMustExceedTheNoise(t *testing.T) {
	assert.False(t, hasDeclined(0, 0.02, 0.01), "a loss near its limit")
	assert.True(t, hasDeclined(0, 0.03, 0.01))
	assert.False(t, hasDeclined(0.5, 0.55, 0.01), "a known violation")
	assert.True(t, hasDeclined(0.5, 0.65, 0.01))
}
