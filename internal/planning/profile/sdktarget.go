package profile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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
	objects      *temporaryStore
	lastSequence uint64
}

func startSDKProgram(ctx context.Context, options Options, description config.Stage, onExit func(error)) (_ stage.Handler, stop func(), err error) {
	directory, err := os.MkdirTemp("", "vireo-profile-")
	if err != nil {
		return nil, nil, err
	}
	cleanups := []func(){func() { _ = os.RemoveAll(directory) }}
	cleanUp := func() {
		for _, cleanup := range slices.Backward(cleanups) {
			cleanup()
		}
	}
	defer func() {
		if err != nil {
			cleanUp()
		}
	}()
	cell, err := stubcell.Start(directory, 1, options.Logger)
	if err != nil {
		return nil, nil, err
	}
	cleanups = append(cleanups, cell.Close)
	objects, err := openTemporaryStore(ctx, options, cell, directory)
	if err != nil {
		return nil, nil, err
	}
	environment := []string{"VIREO_CLUSTER_DIR=" + directory, "VIREO_NAME=profile", "VIREO_CELL=0", "VIREO_DIAL_PROXY=", "VIREO_STAGE=" + description.Name}
	program, err := localcluster.StartProgram(description, options.Directory, environment, options.Output, onExit)
	if err != nil {
		return nil, nil, err
	}
	cleanups = append(cleanups, program.Stop)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	link, _, err := cell.AcceptWorker(ctx, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("the command did not connect, as a program of the Go stage SDK would: %w", err)
	}
	cleanups = append(cleanups, func() { _ = link.Close() })
	if err := stubcell.ClaimWorker(link, 1); err != nil {
		return nil, nil, err
	}
	return &sdkTarget{link: link, objects: objects}, cleanUp, nil
}

func (target *sdkTarget) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	defer context.AfterFunc(ctx, func() { _ = target.link.Close() })()
	deadline, _ := ctx.Deadline()
	timeout := time.Until(deadline)
	batch := wire.NewBatch(1, target.lastSequence+1, timeout, len(items))
	batch.Store = target.objects.settings
	defer target.objects.deleteObjects(ctx)
	for _, item := range items {
		payload, payloadObject, payloadError := target.objects.storeIfLarge(ctx, &item, item.Payload)
		input, inputObject, inputError := target.objects.storeIfLarge(ctx, &item, item.Input)
		if err := errors.Join(payloadError, inputError); err != nil {
			return nil, err
		}
		target.lastSequence++
		batch.AddItem(wire.EncodeAccept(&wire.Accept{
			Id: &pb.RequestID{Term: 1, Sequence: target.lastSequence},
			Request: &pb.Request{
				Stream: item.Stream, Key: item.Key, Payload: payload, PayloadObject: payloadObject, SizeBytes: item.SizeBytes, Type: item.Type,
			},
		}), wire.EncodeOutput(input, inputObject), timeout, 1)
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
			continue
		}
		if status == wire.ItemStatus_ITEM_STATUS_SPLIT {
			results[index].Err = errors.New("the stage returned parts, which a profile does not follow")
			continue
		}
		output, err := target.objects.readOutput(ctx, &items[index], message.Result.Outputs[index])
		if err != nil {
			return nil, err
		}
		results[index] = stage.Result{Output: output, Final: status == wire.ItemStatus_ITEM_STATUS_FINAL, SkipTo: message.Result.GetSkipTarget(index)}
	}
	return results, nil
}
