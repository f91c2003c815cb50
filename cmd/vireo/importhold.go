package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/importer"
)

// holdStream records its intent first, so that a crash cannot leave the stream held for good.
func (job *importJob) holdStream() error {
	return job.editStream(func(chain *pb.Chain) error {
		if err := control.SetStreamHold(job.settings.Stream, job.id, true)(chain); err != nil {
			return err
		}
		return job.editControl(func(control *importer.Control) { control.HoldsStream = true })
	})
}

func (job *importJob) endPause() error {
	saved, err := job.ReadControl()
	if err == nil && (saved.HoldsStream || saved.HasPausedStream) {
		err = job.editStream(func(chain *pb.Chain) error {
			for _, stream := range chain.Streams {
				if saved.HasPausedStream && stream.Name == job.settings.Stream {
					stream.Paused = false
				}
			}
			return control.SetStreamHold(job.settings.Stream, job.id, false)(chain)
		})
	}
	if err != nil {
		return err
	}
	return job.editControl(func(control *importer.Control) { *control = importer.Control{IsCancelled: control.IsCancelled} })
}

func (job *importJob) editStream(edit control.Edit) error {
	connection := job.connection
	connection.needsAdmin = true
	cluster, err := job.dial(connection)
	if err == nil {
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(job.command.Context(), adminTimeout)
		defer cancel()
		_, err = control.UpdateChain(ctx, cluster.Admin(), false, edit)
	}
	if err != nil {
		return fmt.Errorf("change the hold of stream %q: %w", job.settings.Stream, err)
	}
	return nil
}

// releaseLostImport ends the hold of an import whose state is lost, if there is one.
func releaseLostImport(command *cobra.Command, connection clientFlags, id string) {
	connection.needsAdmin = true
	var streamName string
	err := callAdmin(command.Context(), &connection, func(ctx context.Context, admin pb.AdminClient) error {
		_, err := control.UpdateChain(ctx, admin, false, func(chain *pb.Chain) error {
			if index := slices.IndexFunc(chain.Streams, func(stream *pb.Stream) bool { return slices.Contains(stream.Holds, id) }); index >= 0 {
				streamName = chain.Streams[index].Name
				return control.SetStreamHold(streamName, id, false)(chain)
			}
			return nil
		})
		return err
	})
	if err == nil && streamName != "" {
		fmt.Fprintf(command.OutOrStdout(), "Import %s no longer holds stream %q.\n", id, streamName)
	}
}

// listStreamHolds describes the holds in chain, which no cluster file shows.
func listStreamHolds(chain *pb.Chain) (lines []string) {
	for _, stream := range chain.GetStreams() {
		for _, id := range stream.Holds {
			lines = append(lines, fmt.Sprintf("Stream %q stays paused until \"vireo import resume %s\" or \"cancel\".", stream.Name, id))
		}
	}
	return lines
}
