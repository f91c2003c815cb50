package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
)

func parseServiceFlags(line string) (*serviceFlags, error) {
	command := new(cobra.Command)
	return addServiceFlags(command), command.ParseFlags(strings.Fields(line))
}

func TestServiceFlagsDescribeTheMemberBeforeThem(t *testing.T) {
	flags, err := parseServiceFlags("--member a --handler-url u --header A:b:c --concurrency 4 --member b --handler-url v --protocol document")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, flags.members)
	require.Equal(t, []httpstage.Options{
		{Service: config.Service{HandlerURL: "u", Concurrency: 4, Headers: map[string]string{"A": "b:c"}}},
		{Service: config.Service{HandlerURL: "v", Protocol: config.ProtocolDocument}},
	}, flags.services)

	_, err = parseServiceFlags("--handler-url u --member a")
	require.ErrorContains(t, err, "must come before the flags that describe its service")
}

func TestSlotsShareAServiceOnlyOnRequest(t *testing.T) {
	for line, expected := range map[string]string{
		"--handler-url http://h:$PORT/ --ports 7,8":   "http://h:8/",
		"--handler-url http://h:7/ --shared-service":  "http://h:7/",
		"--handler-url http://h:7/":                   "2 slots would call one service",
		"--handler-url http://h:$PORT/ --ports 7":     "--ports needs 2 numbers",
		"--handler-url http://h:$PORT/ --ports 7,8,9": "--ports needs 2 numbers",
		"--handler-url http://h:/ --ports 7,8":        "--ports needs $PORT",
	} {
		flags, err := parseServiceFlags(line)
		require.NoError(t, err)
		service, err := flags.selectService(0, 1, 2)
		if strings.HasPrefix(expected, "http") {
			require.NoError(t, err, line)
			require.Equal(t, expected, service.HandlerURL, line)
		} else {
			require.ErrorContains(t, err, expected, line)
		}
	}
	_, err := parseServiceFlags("--handler-url http://h:$PORT/ --ports 7,7")
	require.ErrorContains(t, err, "different numbers")
}
