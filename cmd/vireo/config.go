package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/planning/baseline"
)

// adminTimeout is long enough for a leader election in every cell.
const adminTimeout = 15 * time.Second

// callAdmin calls run with the cluster's control plane.
func callAdmin(ctx context.Context, connection *clientFlags, run func(context.Context, pb.AdminClient) error) error {
	return callAdminWithin(ctx, adminTimeout, connection, run)
}

func callAdminWithin(ctx context.Context, timeout time.Duration, connection *clientFlags, run func(context.Context, pb.AdminClient) error) error {
	cluster, err := connection.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := run(ctx, cluster.Admin()); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}

func newConfigCommand() *cobra.Command {
	command := newGroupCommand("config", "Check a cluster file, or apply it to a running cluster")
	command.AddCommand(newConfigCheckCommand(), newConfigApplyCommand())
	return command
}

// loadChain reads path once, since it can be a pipe.
func loadChain(path string) (*config.File, *pb.Chain, error) {
	file, err := config.Load(path)
	if err != nil {
		return nil, nil, err
	}
	chain := file.Chain()
	if _, err := baseline.ParsePolicy(chain.Policy); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, chain, nil
}

func newConfigCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "check FILE",
		Short:   "Validate a cluster file and print its chain with the defaults filled in",
		Example: "  vireo config check vireo.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, chain, err := loadChain(arguments[0])
			if err != nil {
				return err
			}
			printLines(command.OutOrStdout(), slices.Concat(config.DescribeChain(chain), config.ListWarnings(nil, chain), config.ListZoneWarnings(file.Cells)))
			return nil
		},
	}
}

func newConfigApplyCommand() *cobra.Command {
	var path string
	var change fileChange
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Change the stages and streams of a running cluster",
		Long: `Gives every cell the stages, streams and policy of a cluster file, and prints
what changed. Tokens are preserved. The cluster refuses reserved rates that its
workers cannot serve, and a route through a stage without workers.

A new stage is first added to no route, so that its workers can join. Start
them and run the command again, or use --wait. Accepted requests finish on
their old route, so a removed stage needs its workers until it has drained.`,
		Example: `  vireo config apply vireo.yaml --dry-run --cluster ./data
  vireo config apply vireo.yaml --url https://vireo.example.com:7443 --ca-file ca.pem`,
		Args: cobra.MaximumNArgs(1),
	}
	connection := addClientFlags(command, true)
	command.Flags().StringVar(&path, "config", "", "cluster `file`, instead of the argument")
	command.Flags().BoolVar(&change.isDryRun, "dry-run", false, "have the cluster check the change, without making it")
	command.Flags().DurationVar(&change.waitTime, "wait", 0, "how long to wait for a worker of each new stage, and for removed stages to drain")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (len(arguments) == 1) == (path != "") {
			return errors.New("expected one cluster file, as the argument or as --config")
		} else if path == "" {
			path = arguments[0]
		}
		_, chain, err := loadChain(path)
		if err != nil {
			return err
		}
		if change.waitTime < 0 {
			return fmt.Errorf("--wait is %v, expected 0 or more", change.waitTime)
		}
		change.chain, change.output = chain, command.OutOrStdout()
		return callAdminWithin(command.Context(), adminTimeout+change.waitTime, connection, change.apply)
	}
	return command
}

// fileChange is one run of `vireo config apply`.
type fileChange struct {
	chain    *pb.Chain
	isDryRun bool
	waitTime time.Duration
	output   io.Writer
}

func (c *fileChange) apply(ctx context.Context, admin pb.AdminClient) error {
	registration, err := control.UpdateRegisteredStages(ctx, admin, c.isDryRun, c.chain)
	if err != nil {
		return err
	}
	if registration.After.Version != registration.Before.Version {
		c.printUpdate(registration)
		if c.isDryRun {
			return c.printRemainingChanges(registration.After)
		}
	}
	shouldWait, deadline := c.waitTime > 0 && !c.isDryRun, time.Now().Add(c.waitTime)
	if shouldWait {
		if err := control.WaitForWorkers(ctx, admin, c.chain, deadline); err != nil {
			return err
		}
	}
	result, err := control.UpdateChain(ctx, admin, c.isDryRun, control.ApplyFile(c.chain))
	if err != nil {
		return err
	}
	c.printUpdate(result)
	if shouldWait {
		return control.WaitUntilDrained(ctx, admin, deadline)
	}
	return nil
}

func (c *fileChange) printUpdate(result control.ChainUpdate) {
	printLines(c.output, slices.Concat(describeChange(result.Before, result.After), listStreamHolds(result.After), []string{summarizeUpdate(result, c.isDryRun)}))
}

func (c *fileChange) printRemainingChanges(registered *pb.Chain) error {
	applied, err := control.PreviewFile(registered, c.chain)
	if err == nil {
		printLines(c.output, append(describeChange(registered, applied), "Dry run: this would follow once the new stages have workers."))
	}
	return err
}

func describeChange(before, after *pb.Chain) []string {
	return append(config.ListChainChanges(before, after), config.ListWarnings(before, after)...)
}

func summarizeUpdate(result control.ChainUpdate, isDryRun bool) string {
	switch version := result.After.GetVersion(); {
	case version == result.Before.GetVersion():
		return fmt.Sprintf("No change; the chain is at version %d.", version)
	case isDryRun:
		return fmt.Sprintf("Dry run: the cluster would accept this as version %d.", version)
	default:
		return fmt.Sprintf("Applied as version %d.", version)
	}
}

func printLines(output io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintln(output, line)
	}
}
