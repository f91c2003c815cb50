package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/importer"
)

// importSampleTime is how long `vireo import status` measures the rate of an import that no command runs.
const importSampleTime = 2 * time.Second

func newImportSubcommand(shared *importFlags, name, summary string, run func(*importJob) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " ID", Short: summary, Example: "  vireo import " + name + " 3f9c0a17be", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			job, err := shared.findJob(command, arguments[0])
			if err != nil {
				return err
			}
			return run(job)
		},
	}
}

func newImportResumeCommand(shared *importFlags) *cobra.Command {
	var run *importRunFlags
	command := newImportSubcommand(shared, "resume", "Continue an import after a pause or a crash, and try its rejected and conflicting documents again", func(job *importJob) error {
		cluster, err := waitForCluster(job.command, &job.connection)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if err := job.checkCluster(cluster); err != nil {
			return err
		}
		return job.run(cluster, run, func(store *importer.Store) error {
			store.Settings.ClusterID, store.Settings.RestoreID = cluster.GetClusterID()
			return cmp.Or(saveConnection(&job.connection, &store.Settings), store.SaveSettings())
		})
	})
	resume := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := resume(command, arguments)
		if errors.Is(err, errNoImport) {
			releaseLostImport(command, *shared.connection, arguments[0])
		}
		return err
	}
	run = addImportRunFlags(command)
	return command
}

func newImportPauseCommand(shared *importFlags) *cobra.Command {
	var holdsBacklog bool
	command := newImportSubcommand(shared, "pause", "Stop submitting, and optionally hold the accepted documents", func(job *importJob) error {
		store, err := job.waitForStore(job.command.Context(), func(control *importer.Control) { control.IsPaused = true })
		if err != nil {
			return err
		}
		defer store.Close()
		if holdsBacklog {
			if err := job.holdStream(); err != nil {
				return fmt.Errorf("import %s submits nothing more, but its accepted documents still run: %w", job.id, err)
			}
		}
		counts, output := store.GetCounts(), job.command.OutOrStdout()
		fmt.Fprintf(output, "Import %s is paused: %s.\n", job.id, formatImportCounts(store.GetProgress()))
		if holdsBacklog {
			fmt.Fprintf(output, "Stream %q is paused too, for all of its clients. Deadlines keep running.\n", job.settings.Stream)
		} else if counts[importer.StateAccepted] > 0 {
			fmt.Fprintf(output, "The accepted documents still run. To hold them, repeat this with --hold-backlog, which pauses all of stream %q.\n", job.settings.Stream)
		}
		return nil
	})
	command.Flags().BoolVar(&holdsBacklog, "hold-backlog", false, "also pause the background stream, for all of its clients, until the import is resumed or cancelled; needs an admin token")
	return command
}

func newImportCancelCommand(shared *importFlags) *cobra.Command {
	return newImportSubcommand(shared, "cancel", "End an import for good, and cancel its unfinished documents", func(job *importJob) error {
		ctx := job.command.Context()
		store, err := job.waitForStore(ctx, func(control *importer.Control) { control.IsCancelled = true })
		if err != nil {
			return err
		}
		defer store.Close()
		cluster, err := job.dial(job.connection)
		if err == nil {
			defer cluster.Close()
			display := newImportDisplay(job.command.ErrOrStderr())
			err = (&importer.Runner{Store: store, Cluster: cluster, Report: display.showProgress}).Cancel(ctx)
			display.clear()
		}
		if err := job.finishCancellation(err); err != nil {
			return err
		}
		return job.printSummary(store.GetProgress())
	})
}

// finishCancellation ends the hold unless a repetition of the command would cancel more, since other clients share the stream.
func (job *importJob) finishCancellation(cancelError error) error {
	err := cancelError
	if err == nil || errors.Is(err, importer.ErrUnidentifiedRequests) {
		err = job.endPause()
	}
	if err != nil {
		return fmt.Errorf("%w; repeat the command to complete the cancellation", err)
	}
	return cancelError
}

func newImportFailuresCommand(shared *importFlags) *cobra.Command {
	return newImportSubcommand(shared, "failures", "List the documents that have not succeeded, with their causes, as JSON Lines", func(job *importJob) error {
		failures, err := job.ListFailures()
		encoder := json.NewEncoder(job.command.OutOrStdout())
		for index := 0; index < len(failures) && err == nil; index++ {
			err = encoder.Encode(failures[index])
		}
		return err
	})
}

func newImportStatusCommand(shared *importFlags) *cobra.Command {
	command := newImportSubcommand(shared, "status", "Show the progress of one import, or list all as they were last saved", func(job *importJob) error {
		store, err := job.Open()
		if err == nil {
			defer store.Close()
			if err := job.refresh(store); err != nil {
				fmt.Fprintf(job.command.ErrOrStderr(), "The counts may be out of date: %v\n", err)
			}
		} else if !errors.Is(err, importer.ErrLocked) {
			return err
		}
		return job.printStatus(store == nil, true)
	})
	showOne := command.RunE
	command.Use, command.Args = "status [ID]", cobra.MaximumNArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			return showOne(command, arguments)
		}
		root, err := shared.findStateDirectory()
		if err != nil {
			return err
		}
		entries, err := os.ReadDir(root)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		} else if len(entries) == 0 {
			fmt.Fprintf(command.OutOrStdout(), "%s has no imports.\n", root)
		}
		for _, entry := range entries {
			job, err := shared.findJob(command, entry.Name())
			if err == nil {
				err = job.printStatus(job.IsLocked(), false)
			}
			if err != nil {
				fmt.Fprintln(command.ErrOrStderr(), err)
			}
		}
		return nil
	}
	return command
}

func (job *importJob) refresh(store *importer.Store) error {
	runner := &importer.Runner{Store: store, Report: func(importer.Progress) {}}
	if store.GetCounts()[importer.StateAccepted] > 0 { // otherwise it makes no call
		cluster, err := job.dial(job.connection)
		if err != nil {
			return err
		}
		defer cluster.Close()
		runner.Cluster = cluster
	}
	return runner.Refresh(job.command.Context(), importSampleTime)
}

// printStatus omits the estimate unless it is current and holds without a further command.
func (job *importJob) printStatus(isRunning, isRefreshed bool) error {
	control, controlError := job.ReadControl()
	progress, err := job.ReadProgress()
	if err := errors.Join(controlError, err); err != nil {
		return err
	}
	state := "finished"
	switch counts := progress.Counts; {
	case control.IsCancelled:
		state = "cancelled"
	case isRunning:
		state = "running"
	case counts.CountUnfinished() == 0:
	case control.IsPaused:
		state = "paused"
	case counts.CountUnsubmitted() > 0:
		state = "interrupted"
	default:
		state = "submitted"
	}
	if !isRunning && (!isRefreshed || progress.Counts.CountUnsubmitted() > 0) {
		progress = importer.Progress{Counts: progress.Counts, LateCount: progress.LateCount}
	}
	fmt.Fprintf(job.command.OutOrStdout(), "%s  %s  %s to stream %q\n  %s\n", job.id, state, job.settings.Source, job.settings.Stream, formatImportProgress(progress, time.Now()))
	return nil
}
