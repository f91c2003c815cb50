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
