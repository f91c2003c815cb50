package profile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/stage"
)

const (
	// startTimeout allows for a command that compiles itself or loads a model.
	startTimeout          = 5 * time.Minute
	readinessPollInterval = 100 * time.Millisecond
)

// startTarget returns a handler that reaches the stage, once it is ready. It
// starts the stage's command if there is one, and calls onExit when that ends.
func startTarget(ctx context.Context, options Options, description config.Stage, onExit func(error)) (_ stage.Handler, stop func(), err error) {
	switch {
	case len(description.Command) == 0 && description.HandlerURL == "":
		return nil, nil, errors.New("the stage has neither a handler_url nor a command")
	case len(description.Command) == 0:
		handler, err := newServiceHandler(options, description.Service)
		if err != nil {
			return nil, nil, err
		}
		checkContext, cancel := context.WithTimeout(ctx, description.Timeout)
		defer cancel()
		return handler, handler.Close, handler.CheckReadiness(checkContext)
	case description.HandlerURL == "":
		return startSDKProgram(ctx, options, description, onExit)
	}
	return startServiceProgram(ctx, options, description, onExit)
}

// startServiceProgram gives the stage's command a token that lasts for this run.
func startServiceProgram(ctx context.Context, options Options, description config.Stage, onExit func(error)) (_ stage.Handler, stop func(), err error) {
	directory, err := os.MkdirTemp("", "vireo-profile-")
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			_ = os.RemoveAll(directory)
		}
	}()
	options.TokenPath = filepath.Join(directory, config.HandlerTokenFileName)
	if err := secret.Generate().Save(options.TokenPath); err != nil {
		return nil, nil, err
	}
	environment := []string{httpstage.TokenFileVariable + "=" + options.TokenPath}
	program, err := localcluster.StartProgram(description, options.Directory, environment, options.Output, onExit)
	if err != nil {
		return nil, nil, err
	}
	handler, err := newServiceHandler(options, program.Service)
	if err == nil {
		err = waitUntilReady(ctx, handler)
	}
	if err != nil {
		program.Stop()
		return nil, nil, err
	}
	return handler, func() { handler.Close(); program.Stop(); _ = os.RemoveAll(directory) }, nil
}

func newServiceHandler(options Options, service config.Service) (*httpstage.Handler, error) {
	if !service.IsBatchProtocol() {
		options.TokenPath = "" // one flag serves every stage of a cluster file, and the token opens them all
	}
	return httpstage.NewHandler(httpstage.Options{
		Service: service, TokenPath: options.TokenPath, AllowPlaintext: options.AllowPlaintext, Logger: options.Logger,
	})
}

func waitUntilReady(ctx context.Context, checker stage.ReadinessChecker) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := checker.CheckReadiness(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("not ready after %s: %w", startTimeout, err)
		case <-time.After(readinessPollInterval):
		}
	}
}
