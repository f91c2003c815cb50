package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// requireFlags makes the named flags mandatory, and says so in their help.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
		command.Flag(name).Usage += " (required)"
	}
}

// choiceValue is the value of a flag that takes one of a few words.
type choiceValue struct {
	selected *string
	choices  []string
}

// newChoiceValue stores the flag's value in selected. The first choice is the default.
func newChoiceValue(selected *string, choices ...string) choiceValue {
	*selected = choices[0]
	return choiceValue{selected, choices}
}

func (value choiceValue) String() string { return *value.selected }

func (value choiceValue) Type() string { return strings.Join(value.choices, "|") }

func (value choiceValue) Set(text string) error {
	if !slices.Contains(value.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(value.choices, ", "))
	}
	*value.selected = text
	return nil
}

func addWorkFlag(command *cobra.Command, work *string) {
	command.Flags().Var(newChoiceValue(work, "sleep", "burn"), "work", "whether simulated stages wait or spend CPU time")
}
