package importer

import "time"

// rateWindow is the period whose rate predicts the finish.
const rateWindow = time.Minute

// Progress is a snapshot of an import.
type Progress struct {
	Counts Counts `json:"counts"`
	// LateCount is the part of the succeeded documents that completed after their deadlines.
	LateCount int `json:"late_count,omitempty"`
	// Rate is in finished documents per second.
	Rate float64 `json:"rate"`
	// Remaining is 0 without an estimate.
	Remaining time.Duration `json:"remaining_ns"`
	// WaitCause is a refusal or an outage of the last seconds, or "".
	WaitCause string `json:"wait_cause"`
}

type sample struct {
	at            time.Time
	finishedCount int
}

// estimator holds the samples of the last rateWindow, oldest first.
type estimator []sample

func (e *estimator) observe(now time.Time, counts Counts) Progress {
	for len(*e) > 1 && now.Sub((*e)[1].at) >= rateWindow {
		*e = (*e)[1:]
	}
	*e = append(*e, sample{now, counts.CountFinished()})
	progress, oldest := Progress{Counts: counts}, (*e)[0]
	if finishedCount := counts.CountFinished() - oldest.finishedCount; finishedCount > 0 && now.After(oldest.at) {
		progress.Rate = float64(finishedCount) / now.Sub(oldest.at).Seconds()
		progress.Remaining = time.Duration(min(float64(counts.CountUnfinished())/progress.Rate, 1e9) * float64(time.Second))
	}
	return progress
}
