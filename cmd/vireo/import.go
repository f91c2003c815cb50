package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/importer"
	"example.com/vireo/internal/ops/localcluster"
)

// importSource holds the flags that define an import.
type importSource struct {
	settings                                 importer.Settings
	directory, manifest, keyPrefix, finishBy string
	includesHidden, isDryRun                 bool
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --stream STREAM (--directory DIRECTORY | --manifest FILE)",
		Short: "Submit many documents, and follow them to their outcomes",
		Long: `Submits each file of a directory, or each row of a manifest, and shows the progress.
A manifest is JSON Lines, CSV with a header, or one path per line.

After an interruption or a crash, repeat the command: it continues, adds new files, and
runs no document twice. The exit status is 0 if every document has succeeded or,
with --wait accept, is accepted.`,
		Example: `  vireo import --cluster ./data --stream import --directory ./scans --type pdf
  vireo import --cluster ./data --stream import --manifest files.csv --finish-by 06:00
  vireo import status`,
		Args: cobra.NoArgs,
	}
	shared := &importFlags{connection: addClientFlags(command, false)}
	command.PersistentFlags().StringVar(&shared.stateDirectory, "state-dir", "", "`directory` that keeps the state of all imports (default $XDG_STATE_HOME/vireo/imports)")
	source, flags := &importSource{}, command.Flags()
	flags.StringVar(&source.settings.Stream, "stream", "", "`name` of the stream, usually one with class: background")
	flags.StringVar(&source.directory, "directory", "", "import every file below this `directory`")
	flags.StringVar(&source.manifest, "manifest", "", "import the documents that this `file` lists; its paths are relative to its directory")
	flags.StringVar(&source.keyPrefix, "key-prefix", "", "`text` before every key (default: the name of --directory and a slash)")
	flags.BoolVar(&source.includesHidden, "include-hidden", false, "with --directory, also import names that start with a dot")
	flags.StringVar(&source.settings.Type, "type", "", "`type` of the documents for which the manifest has none")
	flags.Func("option", "an option for the stages, as `NAME=VALUE`; the manifest overrides it; repeatable",
		func(text string) error { return addAssignment(&source.settings.Options, text) })
	flags.DurationVar(&source.settings.Deadline, "deadline", 0, "deadline of each document, from its submission (default: the stream's)")
	flags.StringVar(&source.finishBy, "finish-by", "", "`time` at which every document is due: the next such local time (06:00), or in RFC 3339")
	flags.BoolVar(&source.isDryRun, "dry-run", false, "check the source and list its documents, without a cluster")
	run := addImportRunFlags(command)
	requireFlags(command, "stream")
	command.MarkFlagsOneRequired("directory", "manifest")
	command.MarkFlagsMutuallyExclusive("directory", "manifest")
	command.MarkFlagsMutuallyExclusive("deadline", "finish-by")
	command.RunE = func(command *cobra.Command, _ []string) error {
		documents, err := source.listDocuments(command.ErrOrStderr(), flags.Changed("key-prefix"))
		if err != nil {
			return err
		}
		if source.isDryRun {
			return printDryRun(command.OutOrStdout(), source.settings, documents)
		}
		if err := saveConnection(shared.connection, &source.settings); err != nil {
			return err
		}
		cluster, err := waitForCluster(command, shared.connection)
		if err != nil {
			return err
		}
		defer cluster.Close()
		source.settings.ClusterID, source.settings.RestoreID = cluster.GetClusterID()
		job, err := shared.selectJob(command, source.settings, documents)
		if err != nil {
			return err
		}
		return job.run(cluster, run, func(store *importer.Store) error { return store.Update(source.settings, documents) })
	}
	command.AddCommand(newImportStatusCommand(shared), newImportFailuresCommand(shared), newImportPauseCommand(shared),
		newImportResumeCommand(shared), newImportCancelCommand(shared))
	return command
}

// listDocuments completes the settings, and prints the listing's notes to log.
func (source *importSource) listDocuments(log io.Writer, hasKeyPrefix bool) (_ []importer.Document, err error) {
	settings := &source.settings
	if settings.FinishBy, err = parseFinishTime(source.finishBy, time.Now()); err != nil {
		return nil, err
	}
	if cause := pb.CheckRequestLimits(settings.Stream, "key", settings.Type, 0); cause != nil {
		return nil, errors.New(cause.Message)
	}
	if settings.Deadline < 0 || settings.Deadline > pb.MaxBackgroundDeadline {
		return nil, fmt.Errorf("--deadline is %v, expected at most %v", settings.Deadline, pb.MaxBackgroundDeadline)
	}
	err = settings.SetSource(cmp.Or(source.directory, source.manifest), source.manifest == "")
	if err := cmp.Or(err, pb.CheckOptions(pb.NewOptions(settings.Options))); err != nil {
		return nil, err
	}
	var listing *importer.Listing
	settings.KeyPrefix = &source.keyPrefix
	if source.manifest != "" {
		listing, err = readImportManifest(source.manifest, *settings)
	} else {
		if !hasKeyPrefix {
			source.keyPrefix = filepath.Base(settings.Source) + "/"
		}
		listing, err = importer.ListDirectory(settings.BaseDirectory, source.keyPrefix, source.includesHidden)
	}
	if err != nil {
		return nil, err
	}
	for _, note := range listing.Notes {
		fmt.Fprintln(log, note)
	}
	if len(listing.Documents) == 0 {
		return nil, fmt.Errorf("%s has no documents", settings.Source)
	}
	return listing.Documents, nil
}

func readImportManifest(path string, settings importer.Settings) (*importer.Listing, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	listing, err := importer.ParseManifest(path, content, *settings.KeyPrefix, settings.HasFile)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return listing, nil
}

// parseFinishTime returns the zero time for an empty text.
func parseFinishTime(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	finishBy, err := time.Parse(time.RFC3339, text)
	if clock, clockError := time.Parse("15:04", text); clockError == nil {
		finishBy, err = time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, now.Location()), nil
		if !finishBy.After(now) {
			finishBy = finishBy.AddDate(0, 0, 1)
		}
	}
	if err != nil || !finishBy.After(now) || finishBy.Sub(now) > pb.MaxBackgroundDeadline {
		return time.Time{}, fmt.Errorf("--finish-by is %q, expected a local time (06:00), or an RFC 3339 time (2027-01-09T06:00:00Z) in the next 7 days", text)
	}
	return finishBy, nil
}

// saveConnection stores how connection locates its cluster, so that other commands need only the import's ID.
func saveConnection(connection *clientFlags, settings *importer.Settings) (err error) {
	settings.ClusterPath, settings.URLs, settings.AuthorityPath = connection.resolveLocation()
	if filepath.Base(settings.ClusterPath) == localcluster.ManifestFileName {
		settings.ClusterPath = filepath.Dir(settings.ClusterPath)
	}
	for _, path := range []*string{&settings.ClusterPath, &settings.AuthorityPath} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

func printDryRun(output io.Writer, settings importer.Settings, documents []importer.Document) error {
	var totalBytes int64
	unreadableCount := 0
	for _, document := range documents {
		sizeBytes, err := settings.CheckDocument(document)
		totalBytes += sizeBytes
		line := fmt.Sprintf("%q  %d bytes", document.Key, sizeBytes)
		if err != nil {
			unreadableCount++
			line = fmt.Sprintf("%q  cannot read %q: %v", document.Key, document.Path, err)
		}
		if document.Type != "" {
			line += "  type " + document.Type
		}
		if document.SizeBytes > 0 {
			line += fmt.Sprint("  size_bytes ", document.SizeBytes)
		}
		for _, option := range pb.NewOptions(document.Options) {
			line += fmt.Sprintf("  %s=%q", option.Name, option.Value)
		}
		fmt.Fprintln(output, line)
	}
	fmt.Fprintf(output, "Dry run: would submit %d documents with %d bytes.\n", len(documents)-unreadableCount, totalBytes)
	if unreadableCount > 0 {
		return fmt.Errorf("%d documents cannot be read", unreadableCount)
	}
	return nil
}
