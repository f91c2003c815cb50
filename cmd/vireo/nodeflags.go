package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/metrics"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/internal/protocol/transport"
)

// nodeFlags are the flags that `vireo log`, `gateway` and `worker` share.
type nodeFlags struct {
	clusterDirectory string
	name             string
	zone             string
	dialProxy        string
	metrics          metrics.Options
	metricsTokenPath string
	logLevel         slog.Level
}

// nodeEnvironment is what nodeFlags provide to a running node.
type nodeEnvironment struct {
	*config.Node
	Name   string
	Dialer transport.Dialer
	Logger *slog.Logger
	// Registry and Readiness are what --metrics-listen serves.
	Registry  *prometheus.Registry
	Readiness *metrics.Readiness
}

func addNodeFlags(command *cobra.Command) *nodeFlags {
	node := new(nodeFlags)
	flags := command.Flags()
	flags.StringVar(&node.clusterDirectory, "cluster-dir", "", "`directory` that \"vireo init\" wrote for this role")
	flags.StringVar(&node.name, "name", "", "`name` of this node, unique in the cluster")
	flags.StringVar(&node.zone, "zone", "", "`name` of this node's failure domain (default: $VIREO_ZONE, or a log node's zone in the topology)")
	flags.StringVar(&node.dialProxy, "dial-proxy", "", "SOCKS5 proxy `URL` for connections to other nodes ($VIREO_DIAL_PROXY)")
	flags.StringVar(&node.metrics.Address, "metrics-listen", "", "`address` for /metrics, /healthz, /readyz and /debug/pprof/ (default: none)")
	flags.BoolVar(&node.metrics.AllowRemote, "metrics-allow-remote", false, "allow --metrics-listen on a non-loopback address, without TLS")
	flags.StringVar(&node.metricsTokenPath, "metrics-token-file", "", "`file` with the bearer token that --metrics-listen requires (default: metrics.token in --cluster-dir)")
	flags.TextVar(&node.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	requireFlags(command, "cluster-dir", "name")
	return node
}

func addGeneratedNameFlag(command *cobra.Command, hasGeneratedName *bool) {
	command.Flags().BoolVar(hasGeneratedName, "generated-name", false,
		"--name differs in each replacement of this node, as in a Deployment, so this node ends the warning about one that is missing")
}

// runNode loads the credentials of role and calls run, serving metrics until
// it returns.
func (node *nodeFlags) runNode(ctx context.Context, role pki.Role, run func(nodeEnvironment) error) error {
	loaded, err := config.LoadNode(node.clusterDirectory)
	if err != nil {
		return fmt.Errorf("--cluster-dir: %w", err)
	}
	if loaded.Credentials.Role != role {
		return fmt.Errorf("--cluster-dir %s holds credentials for role %q, expected %q", node.clusterDirectory, loaded.Credentials.Role, role)
	}
	logOutput := startLogQueue(os.Stderr)
	defer logOutput.flushLines()
	environment := nodeEnvironment{
		Node:      loaded,
		Name:      node.name,
		Dialer:    transport.Dialer{Credentials: loaded.Credentials, Name: node.name, Proxy: cmp.Or(node.dialProxy, os.Getenv("VIREO_DIAL_PROXY"))},
		Logger:    slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: node.logLevel})).With("node", node.name),
		Registry:  prometheus.NewRegistry(),
		Readiness: new(metrics.Readiness),
	}
	environment.Dialer.Zone = cmp.Or(node.zone, os.Getenv("VIREO_ZONE"), loaded.FindZone(node.name))
	if err := config.CheckZone(environment.Dialer.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	environment.Dialer.LoadAddresses = loaded.ReloadAddresses
	environment.Dialer.LoadHistoryID = loaded.NewHistoryLoader()
	registerExpiry(environment.Registry, "node", func() time.Time { return loaded.Credentials.Certificate.Leaf.NotAfter })
	registerExpiry(environment.Registry, "authority", func() time.Time { return loaded.Credentials.AuthorityExpiry })
	if node.metrics.Address != "" {
		server, err := node.startMetricsServer(ctx, environment)
		if err != nil {
			return err
		}
		defer server.Close()
		environment.Logger.Info("serving metrics", "address", server.Addr)
	}
	return run(environment)
}

func (node *nodeFlags) startMetricsServer(ctx context.Context, environment nodeEnvironment) (_ *http.Server, err error) {
	path := cmp.Or(node.metricsTokenPath, filepath.Join(node.clusterDirectory, config.MetricsTokenFileName))
	node.metrics.Token, err = secret.Load(path)
	if node.metricsTokenPath == "" && errors.Is(err, fs.ErrNotExist) {
		// The first release wrote no such file, and its nodes must still start.
		environment.Logger.Warn("/metrics refuses every caller; write a random token to the file and restart", "file", path)
	} else if err != nil {
		return nil, fmt.Errorf("--metrics-token-file: %w", err)
	}
	environment.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	server, err := metrics.Start(ctx, node.metrics, environment.Registry, environment.Readiness)
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	return server, nil
}

func registerExpiry(registry *prometheus.Registry, certificateName string, getExpiry func() time.Time) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "vireo_certificate_expiry_timestamp_seconds", Help: "When a certificate that this node uses expires, in Unix time.",
		ConstLabels: prometheus.Labels{"certificate": certificateName},
	}, func() float64 { return float64(getExpiry().Unix()) }))
}
