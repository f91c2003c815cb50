package main

import (
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/profile"
	"example.com/vireo/internal/planning/report"
)

func newProfileCommand() *cobra.Command {
	var configPath, jsonPath string
	var byReference bool
	var options profile.Options
	single := config.Stage{Timeout: config.DefaultTimeout}
	command := &cobra.Command{
		Use:   "profile (--config FILE | --handler-url URL) SAMPLES...",
		Short: "Measure stages on sample documents and write their cost curves",
		Long: `Measure stages on sample documents and write their cost curves, for "vireo plan --profile".

SAMPLES are files or directories. A sample's type is its file extension. With --config,
each stage's command is started in turn, and every sample follows each route and its skips.
No cluster is needed. Measure on the hardware that the replicas will use.`,
		Example: `  vireo profile --config vireo.yaml --json profile.json samples/
  vireo profile --handler-url http://127.0.0.1:8000/batch --stage classify --json profile.json samples/`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "cluster `file` whose stages to measure")
	flags.StringVar(&jsonPath, "json", "", "`file` to write the profile to")
	flags.BoolVar(&byReference, "by-reference", false, "send each sample's absolute path as the payload, instead of its content")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "time to spend on each stage")
	flags.BoolVar(&options.AllowEffects, "allow-effects", false, "also run idempotent and at_most_once stages, which write to outside systems")
	flags.BoolVar(&options.AllowPlaintext, "allow-plaintext", false, "allow an http URL whose host is not loopback")
	flags.StringVar(&single.HandlerURL, "handler-url", "", "`URL` of one running stage to measure")
	flags.StringVar(&options.TokenPath, "handler-token-file", "", handlerTokenUsage)
	flags.StringVar(&single.Name, "stage", "stage", "with --handler-url: the stage's `name`")
	flags.Var(newChoiceValue(&single.Effect, "none", "transactional", "idempotent", "at_most_once"), "effect", "with --handler-url: the stage's effect mode")
	flags.Uint32Var(&single.MaxBatch, "max-batch", config.DefaultMaxBatch, "with --handler-url: the largest batch")
	flags.IntVar(&single.Concurrency, "concurrency", 1, "with --handler-url: as for \"vireo worker\"")
	command.MarkFlagsOneRequired("config", "handler-url")
	for _, name := range []string{"handler-url", "stage", "effect", "max-batch", "concurrency"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if err := checkOutputPath(jsonPath); err != nil {
			return err
		}
		if options.File, err = selectProfileChain(configPath, single); err != nil {
			return err
		}
		if options.Samples, err = profile.LoadSamples(paths, byReference); err != nil {
			return err
		}
		options.Output, options.Logger = command.ErrOrStderr(), slog.Default()
		measured, err := profile.Measure(command.Context(), options)
		if err != nil {
			return err
		}
		if err := measured.WriteText(command.OutOrStdout()); err != nil || jsonPath == "" {
			return err
		}
		return report.WriteJSON(jsonPath, measured)
	}
	return command
}

func selectProfileChain(configPath string, single config.Stage) (config.File, error) {
	if configPath != "" {
		file, err := config.Load(configPath)
		if err != nil {
			return config.File{}, err
		}
		return *file, nil
	}
	if single.MaxBatch == 0 || single.Concurrency < 1 {
		return config.File{}, errors.New("--max-batch and --concurrency must be 1 or more")
	}
	return config.File{Stages: []config.Stage{single}, ObjectStore: &config.ObjectStore{URL: pb.LocalObjectStoreURL}}, nil
}
