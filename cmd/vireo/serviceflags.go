package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

const handlerTokenUsage = "`file` with the token that the service requires (default for the batch protocol: $" +
	httpstage.TokenFileVariable + ", or else ~/" + httpstage.UserTokenFile + " for a loopback URL)"

// serviceFlags describe the HTTP service of a worker's stage, or of each member of its group.
type serviceFlags struct {
	members []string
	// services has an element for each member. A flag applies to the last one.
	services []httpstage.Options
	// portsOfService has the value of --ports by index in services.
	portsOfService           map[int][]int
	isShared, allowPlaintext bool
}

func addServiceFlags(command *cobra.Command) *serviceFlags {
	f, flags := &serviceFlags{portsOfService: map[int][]int{}}, command.Flags()
	addText := func(name, usage string, getField func(*httpstage.Options) *string) {
		flags.Func(name, usage, func(value string) error { *getField(f.getCurrent()) = value; return nil })
	}
	flags.Func("member", "`name` of one of several stages to host; the service flags after it describe that stage", f.addMember)
	addText("handler-url", "`URL` of the service", func(o *httpstage.Options) *string { return &o.HandlerURL })
	addText("ready-url", "`URL` that answers 2xx when the service is ready (default: the model's, or a GET of --handler-url)",
		func(o *httpstage.Options) *string { return &o.ReadyURL })
	addText("protocol", "`name` of the service's protocol: batch, document (one document per call) or inference (Open Inference Protocol) (default batch)",
		func(o *httpstage.Options) *string { return &o.Protocol })
	addText("send", "`part` that the protocols document and inference send: payload, input for the previous stage's output, or auto",
		func(o *httpstage.Options) *string { return &o.Send })
	addText("method", "HTTP `method` of the protocol document: POST or PUT (default POST)", func(o *httpstage.Options) *string { return &o.Method })
	addText("model-metadata", "`JSON` with the inputs, outputs or parameters of a model whose server does not declare them",
		func(o *httpstage.Options) *string { return &o.ModelMetadata })
	flags.BoolFunc("allow-close-delimited", "accept a document's output without Content-Length or chunked encoding, although it may be truncated",
		f.setAllowCloseDelimited)
	addText("handler-token-file", handlerTokenUsage, func(o *httpstage.Options) *string { return &o.TokenPath })
	flags.Func("header", "add `\"Name: value\"` to every call, with ${NAME} replaced from the environment; repeatable", f.addHeader)
	flags.Func("option-header", "send an option as a header: `OPTION=HEADER`; repeatable",
		func(text string) error { return addAssignment(&f.getCurrent().OptionHeaders, text) })
	flags.Func("option-parameter", "send an option as a parameter of the query, or of an inference request: `OPTION=PARAMETER`; repeatable",
		func(text string) error { return addAssignment(&f.getCurrent().OptionParameters, text) })
	flags.Func("concurrency", "`number` of calls at a time; above 1, each item has a call of its own (default 1)", f.setConcurrency)
	flags.Func("not-started-statuses", "comma-separated HTTP `statuses` that the service sends only before it has started any item of a call", f.addNotStartedStatuses)
	flags.Func("ports", "comma-separated `numbers` that replace $PORT in the URLs, one for each slot's own service", f.setPorts)
	flags.BoolVar(&f.isShared, "shared-service", false, "let all slots call each service without --ports, which must run that many batches at a time")
	flags.BoolVar(&f.allowPlaintext, "allow-plaintext", false, "allow an http URL whose host is not loopback")
	return f
}

func (f *serviceFlags) getCurrent() *httpstage.Options {
	if len(f.services) == 0 {
		f.services = make([]httpstage.Options, 1)
	}
	return &f.services[len(f.services)-1]
}

func (f *serviceFlags) addMember(name string) error {
	if len(f.services) > len(f.members) {
		return errors.New("it must come before the flags that describe its service")
	}
	f.members, f.services = append(f.members, name), append(f.services, httpstage.Options{})
	return nil
}

func (f *serviceFlags) addHeader(line string) error {
	name, value, hasColon := strings.Cut(line, ":")
	if !hasColon {
		return errors.New(`expected "Name: value"`)
	}
	service := f.getCurrent()
	if service.Headers == nil {
		service.Headers = map[string]string{}
	}
	service.Headers[name] = strings.TrimSpace(value)
	return nil
}

func (f *serviceFlags) setConcurrency(text string) error {
	concurrency, err := strconv.Atoi(text)
	if err != nil || concurrency < 1 {
		return errors.New("expected a whole number, 1 or more")
	}
	f.getCurrent().Concurrency = concurrency
	return nil
}

func (f *serviceFlags) addNotStartedStatuses(text string) error {
	service := f.getCurrent()
	for field := range strings.SplitSeq(text, ",") {
		status, err := strconv.Atoi(strings.TrimSpace(field))
		if err != nil {
			return errors.New("expected numbers such as 429,503")
		}
		service.NotStartedStatuses = append(service.NotStartedStatuses, status)
	}
	return nil
}

func (f *serviceFlags) setAllowCloseDelimited(text string) (err error) {
	f.getCurrent().AllowCloseDelimited, err = strconv.ParseBool(text)
	return err
}

func (f *serviceFlags) runWorker(ctx context.Context, replica stage.Options) error {
	// net/http logs the bytes that follow a response, which may be part of a result.
	slog.SetDefault(replica.Logger)
	log.SetOutput(io.Discard)
	replica.AsyncResults = true
	var handlers []*httpstage.Handler
	defer func() {
		for _, handler := range handlers {
			handler.Close()
		}
	}()
	return stage.RunSlots(ctx, replica, func(name string, slot int) (stage.Handler, error) {
		service, err := f.selectService(slices.Index(replica.ListStages(), name), slot, replica.Slots)
		if err != nil {
			return nil, err
		}
		service.AllowPlaintext, service.Logger = f.allowPlaintext, replica.Logger.With("stage", name)
		service.ClusterTokenPath = filepath.Join(replica.ClusterDirectory, config.HandlerTokenFileName)
		handler, err := httpstage.NewHandler(service)
		if err != nil {
			return nil, err
		}
		handlers = append(handlers, handler)
		return handler, nil
	})
}

func (f *serviceFlags) setPorts(text string) error {
	var ports []int
	for field := range strings.SplitSeq(text, ",") {
		port, err := strconv.ParseUint(strings.TrimSpace(field), 10, 16)
		if err != nil || port == 0 || slices.Contains(ports, int(port)) {
			return errors.New("expected different numbers from 1 to 65535")
		}
		ports = append(ports, int(port))
	}
	f.getCurrent()
	f.portsOfService[len(f.services)-1] = ports
	return nil
}

// selectService returns the service of a member for slot. Sharing one is never the default: a
// service that runs one call at a time would spend a batch's timeout on the batches of other slots.
func (f *serviceFlags) selectService(member, slot, slotCount int) (httpstage.Options, error) {
	service, ports := f.services[member], f.portsOfService[member]
	hasPortVariable := config.ExpandPort(service.HandlerURL, 1) != service.HandlerURL
	switch {
	case hasPortVariable && len(ports) != slotCount:
		return service, fmt.Errorf("--handler-url uses $PORT, so --ports needs %d numbers, one for each slot; it has %d", slotCount, len(ports))
	case hasPortVariable:
		service.Service = service.ExpandPort(ports[slot])
	case len(ports) > 0:
		return service, errors.New("--ports needs $PORT in --handler-url; quote it in a shell")
	case slotCount > 1 && !f.isShared:
		return service, fmt.Errorf("%d slots would call one service; give each its own with $PORT and --ports, or pass --shared-service if it runs %[1]d batches at a time", slotCount)
	}
	return service, nil
}
