package main

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func executeRoot(arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := executeCommand(context.Background(), root)
	return output.String(), err
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}

func TestEveryCommandHasAnExampleWithRealFlags(t *testing.T) {
	root := newRootCommand()
	visitCommands(root, func(command *cobra.Command) {
		if command.Example == "" && !command.HasSubCommands() {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", " ")) {
			_, invocation, _ := strings.Cut(line, "vireo ")
			invocation, _, _ = strings.Cut(invocation, "|")
			target, arguments, _ := root.Find(strings.Fields(invocation))
			for _, argument := range arguments {
				if name, isFlag := strings.CutPrefix(argument, "--"); isFlag && target.Flag(strings.Split(name, "=")[0]) == nil {
					t.Errorf("the example of %s uses the unknown flag %s", command.CommandPath(), argument)
				}
			}
		}
	})
}

func TestMisspeltSubcommandIsAnError(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if command.HasSubCommands() {
			arguments := strings.Fields(command.CommandPath() + " typo")[1:]
			if _, err := executeRoot(arguments...); err == nil || !strings.Contains(err.Error(), "typo") {
				t.Errorf("vireo %v: error = %v", arguments, err)
			}
		}
	})
}

func TestVersionAndCompletion(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"wire version 5": {"--version"},
		"__start_vireo":  {"completion", "bash"},
		"restart-nodes":  {"__complete", "bench", "scenario", ""},
	} {
		if output, err := executeRoot(arguments...); err != nil || !strings.Contains(output, expected) {
			t.Errorf("vireo %v: error = %v, expected %q in:\n%s", arguments, err, expected, output)
		}
	}
}

func TestOnlyAnErrorInTheArgumentsShowsTheUsage(t *testing.T) {
	for arguments, expected := range map[string]string{
		"member replace a":               "Usage: vireo member replace OLD_NAME NEW_NAME NEW_ADDRESS",
		"up --workload demo":             "\"data-dir\" not set\nUsage: vireo up",
		"up --data-dir d":                "[config workload] is required\nUsage: vireo up",
		"get --wait forever":             "expected one of accept, outcome\nUsage: vireo get",
		"sim --workload absent":          "neither a file nor one of aligned,",
		"sim --workload demo --json ../": "it is a directory",
	} {
		_, err := executeRoot(strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected)
		require.Equal(t, strings.Contains(expected, "Usage:"), strings.Contains(err.Error(), "Usage:"), err)
	}
}

func TestWorkerHelpOmitsTheBenchmarksFlags(t *testing.T) {
	usage := newWorkerCommand().UsageString()
	require.Contains(t, usage, "--handler-url")
	require.NotRegexp(t, `--(workload|work|seed|replica|pool|index-)`, usage)
}

func TestOnlyHelpAllListsTheAdvancedFlags(t *testing.T) {
	for command, advancedFlags := range map[string][]string{
		"up":    {"--policy"},
		"bench": {"--policy"},
		"sim":   {"--policy", "--jitter", "--admit-all"},
		"plan":  {"--policy", "--jitter", "--tune"},
	} {
		help, err := executeRoot(command, "--help")
		require.NoError(t, err)
		require.Contains(t, help, "--help-all")
		completeHelp, err := executeRoot(command, "--help-all")
		require.NoError(t, err)
		for _, flag := range advancedFlags {
			require.NotContains(t, help, flag, command)
			require.Contains(t, completeHelp, flag, command)
		}
	}
}
