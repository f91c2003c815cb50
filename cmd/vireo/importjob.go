package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/importer"
)

const (
	lockPollInterval = 100 * time.Millisecond
	// maxLockWait outlasts a "vireo import status", which holds the lock while it measures.
	maxLockWait = 2 * importSampleTime
)

var errNoImport = errors.New("no import")

// importFlags are shared by `vireo import` and its subcommands.
type importFlags struct {
	connection     *clientFlags
	stateDirectory string
}

func (flags *importFlags) findStateDirectory() (string, error) {
	if flags.stateDirectory != "" {
		return flags.stateDirectory, nil
	}
	if directory := os.Getenv("XDG_STATE_HOME"); directory != "" {
		return filepath.Join(directory, "vireo", "imports"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("%w; pass --state-dir", err)
	}
	return filepath.Join(home, ".local", "state", "vireo", "imports"), nil
}

// importJob is one command's view of one import.
type importJob struct {
	importer.Directory
	id         string
	command    *cobra.Command
	connection clientFlags
	// settings is zero for an import that is being created.
	settings importer.Settings
}

func (flags *importFlags) newJob(command *cobra.Command, id string) (*importJob, error) {
	root, err := flags.findStateDirectory()
	return &importJob{Directory: importer.Directory(filepath.Join(root, id)), id: id, command: command, connection: *flags.connection}, err
}

// selectJob returns the import that settings continue, or a new one.
func (flags *importFlags) selectJob(command *cobra.Command, settings importer.Settings, documents []importer.Document) (*importJob, error) {
	root, err := flags.findStateDirectory()
	if err != nil {
		return nil, err
	}
	id, err := importer.SelectID(root, settings, documents)
	if err != nil {
		return nil, err
	}
	return flags.newJob(command, id)
}

// findJob selects the import's own cluster, unless a flag names another location.
func (flags *importFlags) findJob(command *cobra.Command, id string) (*importJob, error) {
	job, err := flags.newJob(command, id)
	if err != nil {
		return nil, err
	}
	if job.settings, err = job.ReadSettings(); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has %w %q; \"vireo import status\" lists them", filepath.Dir(string(job.Directory)), errNoImport, id)
	}
	if connection := &job.connection; connection.urls == "" && connection.clusterPath == "" {
		connection.urls, connection.clusterPath = job.settings.URLs, job.settings.ClusterPath
		connection.authorityPath = cmp.Or(connection.authorityPath, job.settings.AuthorityPath)
	}
	return job, err
}

// importRunFlags are shared by `vireo import` and `vireo import resume`.
type importRunFlags struct {
	wait              string
	resubmittedStates []importer.State
}

func addImportRunFlags(command *cobra.Command) *importRunFlags {
	run := &importRunFlags{}
	command.Flags().Var(newChoiceValue(&run.wait, "outcome", "accept"), "wait", "what to wait for")
	command.Flags().Func("resubmit", "submit the documents in the `state` unknown, expired or changed as new ones, although their keys may have run; repeatable", func(text string) error {
		for _, state := range []importer.State{importer.StateUnknown, importer.StateExpired, importer.StateChanged} {
			if text == state.String() {
				run.resubmittedStates = append(run.resubmittedStates, state)
				return nil
			}
		}
		return errors.New("expected unknown, expired or changed")
	})
	return run
}

// waitForCluster dials until a gateway answers, or rejects the token.
func waitForCluster(command *cobra.Command, connection *clientFlags) (*client.Client, error) {
	for {
		cluster, err := connection.dial(command.Context())
		if !errors.Is(err, context.DeadlineExceeded) || command.Context().Err() != nil {
			return cluster, err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Connecting again after %v\n", err)
	}
}

// dial connects to the import's cluster. The caller closes the client.
func (job *importJob) dial(connection clientFlags) (*client.Client, error) {
	cluster, err := connection.dial(job.command.Context())
	if err != nil {
		return nil, err
	}
	if err := job.checkCluster(cluster); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func (job *importJob) checkCluster(cluster *client.Client) error {
	if clusterID, _ := cluster.GetClusterID(); job.settings.ClusterID != "" && job.settings.ClusterID != clusterID {
		return fmt.Errorf("import %s belongs to cluster %q, and this is cluster %q; select its cluster with --url or --cluster",
			job.id, job.settings.ClusterID, clusterID)
	}
	return nil
}

// run ends any pause, and continues the import after update.
func (job *importJob) run(cluster *client.Client, flags *importRunFlags, update func(*importer.Store) error) error {
	ctx := job.command.Context()
	lockContext, cancel := context.WithTimeout(ctx, maxLockWait)
	defer cancel()
	store, err := job.waitForStore(lockContext, func(*importer.Control) {})
	if err != nil {
		return fmt.Errorf("import %s: %w", job.id, err)
	}
	defer store.Close()
	if control, err := job.ReadControl(); err != nil || control.IsCancelled {
		return cmp.Or(err, fmt.Errorf("import %s is cancelled, and its keys keep that outcome; another --key-prefix imports every document anew", job.id))
	}
	if err := update(store); err != nil {
		return err
	}
	job.settings = store.Settings
	if err := job.endPause(); err != nil {
		return err
	}
	fmt.Fprintf(job.command.ErrOrStderr(), "Import %s of %s to stream %q. Its state is in %s.\n", job.id, store.Settings.Source, store.Settings.Stream, job.Directory)
	display := newImportDisplay(job.command.ErrOrStderr())
	err = (&importer.Runner{Store: store, Cluster: cluster, Report: display.showProgress, ResubmittedStates: flags.resubmittedStates}).Run(ctx, flags.wait == "outcome")
	display.clear()
	return job.finishRun(store.GetProgress(), err)
}

func (job *importJob) finishRun(progress importer.Progress, runError error) error {
	if err := job.printSummary(progress); err != nil {
		return err
	}
	counts := progress.Counts
	control, _ := job.ReadControl() // it selects only the wording
	switch {
	case errors.Is(runError, importer.ErrStopped) && control.IsCancelled:
		return fmt.Errorf("import %s is cancelled", job.id)
	case errors.Is(runError, importer.ErrStopped):
		return fmt.Errorf("import %[1]s is stopped; continue with \"vireo import resume %[1]s\"", job.id)
	case runError == nil && counts.CountFailures()+counts[importer.StateCancelled] > 0:
		return fmt.Errorf("%d of %d documents have not succeeded", counts.CountFailures()+counts[importer.StateCancelled], counts.CountAll())
	}
	return runError
}

// waitForStore applies edit to the Control, also if another command overwrites it, until the import's lock is free.
func (job *importJob) waitForStore(ctx context.Context, edit func(*importer.Control)) (*importer.Store, error) {
	for {
		store, err := job.Open()
		if err != nil && !errors.Is(err, importer.ErrLocked) {
			return nil, err
		}
		if editError := job.editControl(edit); editError != nil {
			if store != nil {
				store.Close()
			}
			return nil, editError
		}
		if err == nil || ctx.Err() != nil {
			return store, err
		}
		time.Sleep(lockPollInterval)
	}
}

func (job *importJob) editControl(edit func(*importer.Control)) error {
	previous, err := job.ReadControl()
	next := previous
	if edit(&next); err != nil || next == previous {
		return err
	}
	return job.WriteControl(next)
}
