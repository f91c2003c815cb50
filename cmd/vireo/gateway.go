package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/node/gateway"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/goruntime"
	"example.com/vireo/internal/sys/rawio"
)

// floodRefusalCount between two samples of the load keeps every thread running.
const floodRefusalCount = 5

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --cluster-dir DIR --name NAME",
		Short: "Run a gateway, which serves HTTP and gRPC to clients on one port",
		Long: "Run a gateway, which serves HTTP and gRPC to clients on one port.\n\n" +
			"A loopback address is served without TLS, and any other with TLS.\n" +
			"SIGTERM drains the gateway: it finishes its open calls and then exits.\n" +
			"The TLS certificate is reloaded on SIGHUP, and within 5 s of a change to its file.",
		Example: "  vireo gateway --cluster-dir /etc/vireo/gateway --name gateway-1 --listen :8443",
		Args:    cobra.NoArgs,
	}
	node, heap := addNodeFlags(command), addHeapFlag(command)
	var options gateway.Options
	flags := command.Flags()
	address := flags.String("listen", "127.0.0.1:8080", "`address` to serve clients on")
	certificatePath := flags.String("tls-certificate", "", "PEM `file` with a certificate chain and its key; also turns TLS on for loopback (default: server.pem in --cluster-dir)")
	flags.BoolVar(&options.AllowPlaintext, "allow-plaintext", false, "serve a non-loopback address without TLS, for use behind a TLS proxy")
	flags.DurationVar(&options.CommitTimeout, "commit-timeout", gateway.DefaultCommitTimeout, "time until a call without a reply from a leader is answered as unknown")
	flags.DurationVar(&options.LateMargin, "late-margin", gateway.DefaultLateMargin, "network round trip to HTTP clients; an outcome that is sent with less time left is late. A call's margin_ms can raise it")
	flags.DurationVar(&options.DrainDelay, "drain-delay", gateway.DefaultDrainDelay, "time after SIGTERM in which /readyz fails but new connections are still accepted")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", gateway.DefaultDrainTimeout, "time to wait for open calls after --drain-delay")
	uploadBufferMiB := flags.Uint32("upload-buffer-mib", gateway.DefaultUploadBufferBytes>>20, "`MiB` of memory for all open uploads")
	traces := addTracingFlags(command)
	addGeneratedNameFlag(command, &options.HasGeneratedName)
	command.MarkFlagsMutuallyExclusive("tls-certificate", "allow-plaintext")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if min(options.CommitTimeout, options.LateMargin, options.DrainDelay, options.DrainTimeout) <= 0 {
			return errors.New("--commit-timeout, --late-margin, --drain-delay and --drain-timeout must be positive")
		}
		options.UploadBufferBytes = int64(*uploadBufferMiB) << 20
		if options.UploadBufferBytes < objectstore.MaxBufferBytes {
			return fmt.Errorf("--upload-buffer-mib is %d, expected at least %d", *uploadBufferMiB, objectstore.MaxBufferBytes>>20)
		}
		ctx, reloadSignals := command.Context(), make(chan os.Signal, 1)
		signal.Ignore(syscall.SIGHUP) // undoes main's use of it
		signal.Notify(reloadSignals, syscall.SIGHUP)
		return node.runNode(ctx, pki.RoleGateway, func(environment nodeEnvironment) error {
			tuner := goruntime.NewGatewayProfile().Apply(ctx, heap.getBytes())
			listener, err := rawio.ListenWithTimestamps(ctx, *address)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			if *certificatePath == "" && !options.AllowPlaintext && !gateway.IsLoopback(listener) {
				*certificatePath = filepath.Join(node.clusterDirectory, config.ServerCertificateFileName)
			}
			if *certificatePath != "" {
				certificate, err := pki.LoadServerCertificate(*certificatePath)
				if err != nil {
					return fmt.Errorf("load the TLS certificate for %s: %w", *address, err)
				}
				options.GetCertificate = certificate.Get
				registerExpiry(environment.Registry, "server", func() time.Time { return certificate.Get().Leaf.NotAfter })
				go certificate.Watch(ctx, reloadSignals, environment.Logger)
			}
			if options.Tracer, err = traces.newTracer(ctx, environment); err != nil {
				return err
			}
			options.Name, options.Cells, options.Dialer = environment.Name, environment.Cells, environment.Dialer
			options.ClusterID, options.AddedCellCount = environment.ClusterID, environment.AddedCellCount
			options.CountUnseenAdditions = environment.ReloadUnseenAdditionCount
			options.Logger, options.Registerer = environment.Logger, environment.Registry
			options.Objects = objectstore.NewOpener(environment.ClusterID, environment.Directory)
			options.RequestThreads = tuner.RequestThreads
			server := gateway.New(options)
			environment.Readiness.SetCheck(server.CheckReadiness)
			go tuner.Run(ctx, server.WaitForReservedRate, func() bool { return server.TakeRefusalCount() >= floodRefusalCount })
			return server.Serve(ctx, listener)
		})
	}
	return command
}
