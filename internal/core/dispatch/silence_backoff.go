package dispatch

import "time"

const maxSilenceBackoff, silenceBackoffTime = 4, 10 * time.Second

// What a silent peer holds is sent again, which adds to the load that may have delayed it. So its timeout doubles
// whenever it answers after all, up to maxSilenceBackoff times, and halves after silenceBackoffTime without that.
type silenceBackoff struct {
	exponent  int
	changedAt time.Duration
}

func (b *silenceBackoff) recordFalseAlarm(now time.Duration) {
	b.exponent, b.changedAt = min(b.exponent+1, maxSilenceBackoff), now
}

func (b *silenceBackoff) applyDecay(now time.Duration) {
	if b.exponent > 0 && now-b.changedAt >= silenceBackoffTime {
		b.exponent, b.changedAt = b.exponent-1, now
	}
}
