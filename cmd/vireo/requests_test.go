package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailureTimeIsADurationALocalTimeOrRFC3339(t *testing.T) {
	now := time.Date(2027, 1, 9, 19, 0, 0, 0, time.FixedZone("", 2*3600))
	for _, text := range []string{"40m", "18:20", "18:20:00", "2027-01-09T16:20:00Z"} {
		unixMs, err := parseFailureTime("since", text, now)
		require.NoError(t, err)
		require.Equal(t, now.Add(-40*time.Minute).UnixMilli(), unixMs, text)
	}
	for _, text := range []string{"-1h", "25:00", "yesterday"} {
		_, err := parseFailureTime("since", text, now)
		require.ErrorContains(t, err, "--since is")
	}
}

func TestFailureIntervalThatCannotMatchIsRejected(t *testing.T) {
	for cause, flags := range map[string][]string{
		"in the future":  {"--since", time.Now().Add(time.Hour).Format(time.RFC3339)},
		"before --since": {"--since", "1h", "--until", "2h"},
	} {
		command := newRequestsListCommand(&clientFlags{})
		command.SetArgs(append(flags, "--stream", "mail"))
		command.SilenceErrors, command.SilenceUsage = true, true
		require.ErrorContains(t, command.ExecuteContext(t.Context()), cause)
	}
}
