package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
)

const dialTimeout = 3 * time.Second

// clientFlags say how a command reaches a cluster. A flag overrides its
// environment variable, and both override cluster.json. The exception is
// --cluster, which overrides the variables that locate a cluster.
type clientFlags struct {
	urls            string
	token           string
	authorityPath   string
	clusterPath     string
	needsAdmin      bool
	allowsPlaintext bool
}

// addClientFlags adds persistent flags, so subcommands of command inherit them.
// needsAdmin selects the admin token of cluster.json and of the environment.
func addClientFlags(command *cobra.Command, needsAdmin bool) *clientFlags {
	connection := &clientFlags{needsAdmin: needsAdmin}
	tokenUsage := "bearer `token` ($VIREO_TOKEN)"
	if needsAdmin {
		tokenUsage = "admin `token` ($VIREO_ADMIN_TOKEN, or else $VIREO_TOKEN)"
	}
	flags := command.PersistentFlags()
	flags.StringVar(&connection.urls, "url", "", "comma-separated gateway `URLs` ($VIREO_URL)")
	flags.StringVar(&connection.token, "token", "", tokenUsage)
	flags.StringVar(&connection.authorityPath, "ca-file", "", "PEM `file` of the authority that signed the gateways' certificate ($VIREO_CA_FILE)")
	flags.StringVar(&connection.clusterPath, "cluster", "", "`path` of the cluster.json, or the data directory, of \"vireo up\" ($VIREO_CLUSTER)")
	flags.BoolVar(&connection.allowsPlaintext, "allow-plaintext-token", false, "allow an http gateway URL whose host is not loopback ($VIREO_ALLOW_PLAINTEXT_TOKEN=true)")
	return connection
}

// dial connects to the cluster. The caller closes the client.
func (connection *clientFlags) dial(ctx context.Context) (*client.Client, error) {
	config, err := connection.buildConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return client.Dial(ctx, config)
}

// resolveLocation applies the environment to the flags that locate a cluster.
func (connection *clientFlags) resolveLocation() (clusterPath, urls, authorityPath string) {
	urlVariable, authorityVariable := os.Getenv("VIREO_URL"), os.Getenv("VIREO_CA_FILE")
	if connection.clusterPath != "" {
		// A variable that is left over from another cluster must not redirect the command.
		urlVariable, authorityVariable = "", ""
	}
	return cmp.Or(connection.clusterPath, os.Getenv("VIREO_CLUSTER")), cmp.Or(connection.urls, urlVariable), cmp.Or(connection.authorityPath, authorityVariable)
}

func isURLSeparator(character rune) bool { return character == ',' || character == ' ' }

func (connection *clientFlags) buildConfig() (client.Config, error) {
	clusterPath, urls, authorityPath := connection.resolveLocation()
	manifest, err := readClusterManifest(clusterPath)
	if err != nil {
		return client.Config{}, fmt.Errorf("--cluster: %w", err)
	}
	token := cmp.Or(connection.token, os.Getenv("VIREO_TOKEN"), manifest.Token)
	if connection.needsAdmin {
		token = cmp.Or(connection.token, os.Getenv("VIREO_ADMIN_TOKEN"), manifest.AdminToken, token)
	}
	// With its own URL and token, the command would ignore $VIREO_CLUSTER, and
	// change a production cluster when the user meant the local one.
	isOtherCluster := connection.urls == "" && urls != "" && manifest.URL != "" && urls != manifest.URL &&
		!slices.Contains(manifest.GatewayURLs, urls) && !slices.Contains([]string{manifest.Token, manifest.AdminToken}, strings.TrimSpace(token))
	if isOtherCluster {
		return client.Config{}, fmt.Errorf("VIREO_CLUSTER selects %s, but VIREO_URL selects %s; unset one, or pass --cluster or --url", manifest.URL, urls)
	}
	config := client.Config{Token: strings.TrimSpace(token), Addresses: strings.FieldsFunc(
		cmp.Or(urls, strings.Join(manifest.GatewayURLs, ","), manifest.URL), isURLSeparator)}
	config.AllowPlaintext = connection.allowsPlaintext || os.Getenv("VIREO_ALLOW_PLAINTEXT_TOKEN") == "true"
	switch {
	case len(config.Addresses) == 0:
		return config, errors.New("no cluster is selected: pass --cluster with the data directory of \"vireo up\", or --url (or set VIREO_CLUSTER or VIREO_URL)")
	case config.Token == "":
		return config, errors.New("no token is set: pass --token or --cluster (or set VIREO_TOKEN, or VIREO_ADMIN_TOKEN for an admin command)")
	}
	if path := cmp.Or(authorityPath, manifest.AuthorityFile); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return config, fmt.Errorf("--ca-file: %w", err)
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(trimByteOrderMark(certificates)) {
			return config, fmt.Errorf("--ca-file: %s holds no PEM certificate", path)
		}
	}
	return config, nil
}

// readClusterManifest returns an empty manifest for an empty path.
func readClusterManifest(path string) (manifest localcluster.Manifest, err error) {
	if path == "" {
		return manifest, nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, localcluster.ManifestFileName)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest, fmt.Errorf("%w (\"vireo up\" writes the file once it is serving)", err)
	}
	if err := json.Unmarshal(trimByteOrderMark(content), &manifest); err != nil {
		return manifest, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func trimByteOrderMark(content []byte) []byte { return bytes.TrimPrefix(content, []byte("\uFEFF")) }
