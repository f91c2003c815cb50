package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const helpAllFlag, advancedAnnotation = "help-all", "advanced"

// markAdvancedFlags omits the flags called names from --help, and adds --help-all, which lists them too.
// It is for the simulator's parameters and the baseline policies.
func markAdvancedFlags(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		cobra.CheckErr(flags.MarkHidden(name))
		cobra.CheckErr(flags.SetAnnotation(name, advancedAnnotation, []string{"true"}))
	}
	if flags.Lookup(helpAllFlag) != nil {
		return
	}
	flags.BoolFunc(helpAllFlag, "help with the advanced flags, which are for experiments", func(string) error {
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Annotations[advancedAnnotation] != nil {
				flag.Hidden = false
			}
		})
		return flags.Set("help", "true")
	})
}
