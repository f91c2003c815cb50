package profile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// sdkTarget runs batches on a program of the Go stage SDK, by acting as its leader.
type sdkTarget struct {
	link         *transport.Link
	lastSequence uint64
}

func startSDKProgram(ctx context.Context, options Options, description config.Stage, onExit func(error)) (_ stage.Handler, stop func(), err error) {
	directory, err := os.MkdirTemp("", "vireo-profile-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(directory) // the program has read it by the time it connects
	cell, err := stubcell.Start(directory, 1, options.Logger)
	if err != nil {
		return nil, nil, err
	}
	defer cell.Close()
	environment := []string{"VIREO_CLUSTER_DIR=" + directory, "VIREO_NAME=profile", "VIREO_CELL=0", "VIREO_DIAL_PROXY=", "VIREO_STAGE=" + description.Name}
	program, err := localcluster.StartProgram(description, options.Directory, environment, options.Output, onExit)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	link, _, err := cell.AcceptWorker(ctx, 0)
	if err != nil {
		program.Stop()
		return nil, nil, fmt.Errorf("the command did not connect, as a program of the Go stage SDK would: %w", err)
	}
	stop = func() { program.Stop(); _ = link.Close() }
	if err := stubcell.ClaimWorker(link, 1); err != nil {
		stop()
		return nil, nil, err
	}
	return &sdkTarget{link: link}, stop, nil
}

func (target *sdkTarget) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	defer context.AfterFunc(ctx, func() { _ = target.link.Close() })()
	deadline, _ := ctx.Deadline()
	timeout := time.Until(deadline)
	batch := wire.NewBatch(1, target.lastSequence+1, timeout, len(items))
	for _, item := range items {
		target.lastSequence++
		batch.AddItem(wire.EncodeAccept(&wire.Accept{
			Id:      &pb.RequestID{Term: 1, Sequence: target.lastSequence},
			Request: &pb.Request{Stream: item.Stream, Key: item.Key, Payload: item.Payload, SizeBytes: item.SizeBytes, Type: item.Type},
		}), item.Input, timeout, 1)
	}
	var message wire.FromWorker
	if err := errors.Join(target.link.Write(&wire.ToWorker{Batch: batch}), target.link.Receive(&message)); err != nil {
		return nil, err
	}
	if !message.Result.HasShape(len(items), 1) {
		return nil, stage.ErrUnavailable
	}
	results := make([]stage.Result, len(items))
	for index, status := range message.Result.Statuses {
		if failure := message.Result.GetItemError(index); failure != nil {
			results[index].Err = errors.New(failure.Message)
		} else {
			results[index] = stage.Result{Output: message.Result.Outputs[index], Final: status == wire.ItemStatus_ITEM_STATUS_FINAL, SkipTo: message.Result.GetSkipTarget(index)}
		}
	}
	return results, nil
}
