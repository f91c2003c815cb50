package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
)

const (
	defaultReplaceAfter = 5 * time.Minute
	minReplaceAfter     = time.Second
)

// spareFlags are those of `vireo log` for a spare.
type spareFlags struct {
	isSpare      bool
	replaceAfter time.Duration
}

func addSpareFlags(command *cobra.Command) *spareFlags {
	spare := new(spareFlags)
	command.Flags().BoolVar(&spare.isSpare, "spare", false, "wait until a cell has lost a member, and replace it; the topology must list --name under spares")
	addReplaceAfterFlag(command, &spare.replaceAfter)
	return spare
}

func addReplaceAfterFlag(command *cobra.Command, replaceAfter *time.Duration) {
	command.Flags().DurationVar(replaceAfter, "replace-after", defaultReplaceAfter, "`duration` for which a member must be silent before a spare replaces it")
}

func checkReplaceAfter(replaceAfter time.Duration) error {
	if replaceAfter < minReplaceAfter {
		return fmt.Errorf("--replace-after is %v, expected %v or more", replaceAfter, minReplaceAfter)
	}
	return nil
}

// waitForCell returns at once for a node that the topology lists in a cell.
func (spare *spareFlags) waitForCell(ctx context.Context, environment nodeEnvironment, options *cell.Options) error {
	if err := checkReplaceAfter(spare.replaceAfter); err != nil {
		return err
	}
	_, _, isMember := environment.FindMember(environment.Name)
	listed, isListed := environment.FindSpare(environment.Name)
	switch {
	case isMember || !spare.isSpare && !isListed:
		return nil
	case !isListed:
		return fmt.Errorf("--spare is set, but %s has no %q under spares", config.TopologyFileName, environment.Name)
	case !spare.isSpare:
		return fmt.Errorf("%s lists %q under spares, so it needs --spare", config.TopologyFileName, environment.Name)
	}
	environment.Readiness.SetCheck(func() (string, bool) { return "spare", true })
	options.Spare = &cell.SpareOptions{Member: listed, ReplaceAfter: spare.replaceAfter}
	return cell.WaitForCell(ctx, options)
}
