package linger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	minInterval  = 200 * time.Microsecond
	tight, loose = 128 * time.Millisecond, 2 * time.Second
)

func TestDueTimeFollowsTheMostUrgentItem(t *testing.T) {
	const sentAt = time.Minute
	for _, test := range []struct {
		name          string
		sent, waiting []time.Duration
		expected      time.Duration
	}{
		{"loose items wait for the longest interval", []time.Duration{loose, loose}, []time.Duration{loose, time.Hour}, maxInterval},
		{"a tight item takes loose ones along", []time.Duration{tight, loose}, []time.Duration{loose, tight, loose}, time.Millisecond},
		{"a message of loose items does not delay a tight one", []time.Duration{loose, loose}, []time.Duration{tight}, minInterval},
		{"an item at its deadline waits for the minimum", []time.Duration{0, 0}, []time.Duration{loose, 0}, minInterval},
		{"an item far past its deadline is not urgent", []time.Duration{loose, loose}, []time.Duration{-loose}, maxInterval},
		{"a client that awaits each result does not linger", []time.Duration{loose}, []time.Duration{loose}, minInterval},
	} {
		t.Run(test.name, func(t *testing.T) {
			var window Window
			for _, timeLeft := range test.sent {
				window.Add(timeLeft)
			}
			require.Negative(t, window.GetDueTime(minInterval), "the first message is due at once")
			window.MarkSent(sentAt)
			require.Equal(t, Never, window.GetDueTime(minInterval))
			for _, timeLeft := range test.waiting {
				window.Add(timeLeft)
			}
			require.Equal(t, sentAt+test.expected, window.GetDueTime(minInterval))
		})
	}
}

func TestLingeringEndsWhenMessagesHaveSingleItems(t *testing.T) {
	var window Window
	window.Add(loose)
	window.Add(loose)
	for range maxSingleItemMessages {
		window.MarkSent(0)
		window.Add(loose)
		require.Equal(t, maxInterval, window.GetDueTime(minInterval))
	}
	window.MarkSent(0)
	window.Add(loose)
	require.Equal(t, minInterval, window.GetDueTime(minInterval))
}
