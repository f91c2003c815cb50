package linger

import (
	"math"
	"time"
)

// maxStretchedCells is the size of a partition. It bounds the sum of a request's waits; see journal/cell-cost.md.
const maxStretchedCells = 4

// Stretch scales a duration from which an interval is derived, by min(sqrt(cellCount), 2).
// Each cell has its own links and entries, so an interval buys cellCount times as much CPU. The
// interval that minimizes a weighted sum of that CPU and the wait grows with the square root.
func Stretch(duration time.Duration, cellCount int) time.Duration {
	if cellCount <= 1 {
		return duration
	}
	const maxDuration = time.Hour // the product must not overflow
	return time.Duration(float64(min(max(duration, -maxDuration), maxDuration)) * math.Sqrt(float64(min(cellCount, maxStretchedCells))))
}
