package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/kubernetes"
)

// stageChangeTimeout bounds the wait for the workers of added stages, and for removed ones to drain.
const stageChangeTimeout = 4 * time.Minute

// addRollbackFlag wraps command.RunE, which must be set.
func addRollbackFlag(command *cobra.Command, revision *kubernetes.Revision) {
	command.Flags().BoolVar(&revision.IsRollback, "rollback", false, "keep the streams that the cluster file lacks")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if err != nil && revision.IsRollback {
			err = fmt.Errorf("%w\nOnce the rollback has failed, Helm refuses upgrades until you run:\n"+
				"  kubectl delete secret --selector owner=helm,name=%s,status=pending-rollback", err, revision.Release)
		}
		return err
	}
}

// prepareRollout reaches the release's gateways at url.
func prepareRollout(ctx context.Context, api *kubernetes.API, revision kubernetes.Revision, url string, output io.Writer) error {
	adminConfig, err := api.LoadAdminConfig(ctx, revision.Release, url)
	if err != nil {
		return err
	}
	var cluster *client.Client
	err = api.PrepareRollout(ctx, revision, func(ctx context.Context) (_ pb.AdminClient, err error) {
		if cluster, err = client.Dial(ctx, adminConfig); err != nil {
			return nil, err
		}
		return cluster.Admin(), nil
	}, output)
	if cluster != nil {
		cluster.Close()
	}
	return err
}

func newKubernetesApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "apply --config FILE --release NAME",
		Short:   `Run "vireo config apply" once the earlier workers that it may not suit are gone`,
		Example: "  vireo kubernetes apply --config /etc/vireo/vireo.yaml --release vireo --url https://vireo-gateway:8443",
		Args:    cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	configPath := command.Flags().String("config", "", "cluster `file` in YAML")
	var revision kubernetes.Revision
	command.Flags().StringVar(&revision.Release, "release", "", "`name` of the Helm release")
	deploymentNames := command.Flags().StringArray("deployment", nil, "`name` of a worker Deployment of the revision; can be repeated")
	requireFlags(command, "config", "release")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if _, revision.Chain, err = loadChain(*configPath); err != nil {
			return err
		}
		api, err := kubernetes.LoadAPI()
		if err != nil {
			return err
		}
		change, needsRollout := fileChange{waitTime: stageChangeTimeout, output: command.OutOrStdout()}, false
		err = callAdmin(command.Context(), connection, func(ctx context.Context, admin pb.AdminClient) error {
			current, err := control.FetchChain(ctx, admin)
			if err != nil {
				return err
			}
			change.chain, needsRollout = revision.CompleteChain(current), revision.NeedsFinishedRollout(current)
			if needsRollout { // which pods with a new stage cannot finish before its registration
				_, err = control.UpdateRegisteredStages(ctx, admin, false, change.chain)
			}
			return err
		})
		if err == nil && needsRollout {
			fmt.Fprintln(change.output, "Waiting for the worker pods of the previous revision to end.")
			err = api.WaitForWorkerRollouts(command.Context(), revision.Release, *deploymentNames)
		}
		if err != nil {
			return err
		}
		return callAdminWithin(command.Context(), adminTimeout+change.waitTime, connection, change.apply)
	}
	addRollbackFlag(command, &revision)
	return command
}
