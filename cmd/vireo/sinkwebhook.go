package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/client"
	"example.com/vireo/internal/node/webhook"
)

func newSinkWebhookCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "webhook --stream STREAM --webhook-url URL --secret-file FILE",
		Short: "Post each outcome of a stream to a URL, as a signed Standard Webhook",
		Long: "Post each outcome of a stream to a URL, as a signed Standard Webhook, until stopped. The stream needs\n" +
			"outcome_feed: true. Delivery is at least once and in no order; a repeat has the same webhook-id.",
		Example: "  echo \"whsec_$(openssl rand -base64 32)\" > webhook.secret\n" +
			"  vireo sink webhook --cluster ./data --stream imports --webhook-url https://imports.example/hook --secret-file webhook.secret",
		Args: cobra.NoArgs,
	}
	options := addWebhookFlags(command, connection, webhook.Run)
	command.Flags().DurationVar(&options.RetryTimeout, "retry-timeout", options.RetryTimeout,
		"time after which a parked outcome is no longer retried, and waits for \"vireo sink parked replay\"")
	return command
}

// addWebhookFlags makes command call run with the options that its flags give.
func addWebhookFlags(
	command *cobra.Command, connection *clientFlags, run func(context.Context, *client.Client, webhook.Options) error,
) *webhook.Options {
	options := webhook.Options{RetryTimeout: 72 * time.Hour}
	flags := command.Flags()
	addWebhookNameFlags(command, &options.Stream, &options.Name)
	flags.StringVar(&options.URL, "webhook-url", "", "`URL` of the receiver ($VIREO_WEBHOOK_URL)")
	secretPath := flags.String("secret-file", "", "`file` with the signing secret, or during a rotation several, one on each line")
	flags.IntVar(&options.Concurrency, "concurrency", 16, "most HTTP requests at once")
	flags.DurationVar(&options.Timeout, "timeout", 15*time.Second, "how long the receiver may neither read nor answer")
	flags.DurationVar(&options.LateMargin, "late-margin", 5*time.Millisecond, "network time from a client to the cluster, and from here to the receiver; an outcome with less time left is late")
	flags.BoolVar(&options.AllowPlaintext, "allow-plaintext", false, "allow an http URL whose host is not loopback")
	requireFlags(command, "secret-file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.URL = cmp.Or(options.URL, os.Getenv("VIREO_WEBHOOK_URL")); options.URL == "" {
			return errors.New("pass --webhook-url or set VIREO_WEBHOOK_URL")
		}
		secrets, err := os.ReadFile(*secretPath)
		if err != nil {
			return fmt.Errorf("--secret-file: %w", err)
		}
		options.Secrets = strings.Fields(strings.TrimPrefix(string(secrets), "\uFEFF"))
		cluster, err := connection.dial(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return run(command.Context(), cluster, options)
	}
	return &options
}

func addWebhookNameFlags(command *cobra.Command, stream, name *string) {
	command.Flags().StringVar(stream, "stream", "", "`name` of the stream")
	command.Flags().StringVar(name, "name", "webhook", "the sink's `name` in the stream's feed; each URL needs its own")
	requireFlags(command, "stream")
}
