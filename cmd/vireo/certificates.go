package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
)

func newCertificatesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certificates --config FILE --output-dir DIR",
		Short: "Issue a new authority and certificates, to rotate a cluster's",
		Long: `Writes a new ca.pem, a node.pem for each role and the gateways' server.pem. It
changes no cluster: docs/security.md has the steps that install them without an outage.`,
		Example: "  vireo certificates --config vireo.yaml --output-dir ./new-certificates",
		Args:    cobra.NoArgs,
	}
	return attachProvisioning(command, func(file *config.File, layout provision.Layout) error {
		if err := provision.CreateCertificates(layout, file.Gateways.Hosts); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote the certificates to %s.\n", layout)
		return nil
	})
}
