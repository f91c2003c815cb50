package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsLingerByTheLatencyOfTheirStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table lingerTable
		getInterval := func(request Request) time.Duration { return table.getInterval(newCall(request, false, nil)) }
		recordOutcome := func(stream string, latency time.Duration) {
			table.recordOutcome(newCall(Request{Stream: stream}, false, nil), &Answer{Elapsed: latency, Deadline: 2 * time.Second})
		}
		recordOutcome("mail", 112*time.Millisecond)
		recordOutcome("archive", time.Second)
		require.Equal(t, 2*time.Millisecond, getInterval(Request{Stream: "mail"}))
		require.Equal(t, 4*time.Millisecond, getInterval(Request{Stream: "archive"}))
		for _, request := range []Request{{Stream: "new"}, {Stream: "mail", NoWait: true}, {Stream: "mail", Resend: true}, {Stream: "mail", Deadline: time.Second}} {
			require.Zero(t, getInterval(request), "%+v", request)
		}
		require.Zero(t, table.getInterval(newCall(Request{Stream: "mail"}, true, nil)), "a read")

		table.find("mail").recordRefusal()
		recordOutcome("mail", 112*time.Millisecond)
		require.Zero(t, getInterval(Request{Stream: "mail"}), "after a refusal")
		time.Sleep(refusalHoldTime)
		recordOutcome("mail", 56*time.Millisecond)
		require.Equal(t, time.Millisecond, getInterval(Request{Stream: "mail"}))
	})
}
