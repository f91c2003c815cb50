// Package httpstage makes an HTTP service the handler of a stage.
//
// A call is made at most once: it follows no redirect and is never replayed.
// Only a failure to connect proves that the service saw nothing. Every other
// failure leaves the call's items in doubt, because a proxy may answer 503 for a
// request that its upstream has already processed. Only the document protocol gives
// the 4xx status codes a meaning.
package httpstage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/stage"
)

const (
	connectTimeout = 2 * time.Second
	// A service that closes an idle connection just as a call is sent leaves that
	// call in doubt. Common servers wait 2 s or more, so this side closes first.
	idleConnectionTimeout = time.Second
)

// Options describes the service.
type Options struct {
	// Without ReadyURL, a model server is asked about its model, and any other service is
	// ready when a GET of HandlerURL gets any answer but 401 and 502 to 504.
	config.Service
	// TokenPath is the file with the token that every call carries. For the batch protocol the
	// default is the file that TokenFileVariable names, or else UserTokenFile if it exists.
	TokenPath string
	// AllowPlaintext permits an http URL whose host is not loopback.
	AllowPlaintext bool
	Logger         *slog.Logger
}

// protocol translates between items and the messages of one kind of service.
type protocol interface {
	// configure completes a readiness check that got the given response.
	configure(ctx context.Context, h *Handler, readiness *response) error
	// encodeCalls returns the calls that serve items, with pointers into results. It fails an
	// item that cannot be sent.
	encodeCalls(ctx context.Context, items []stage.Item, results []stage.Result) ([]call, error)
	// decodeResponse fills the results of one call. An error leaves them all in doubt.
	decodeResponse(received *response, results []*stage.Result) error
}

// Handler implements stage.Handler and stage.ReadinessChecker. A readiness check must
// succeed before the first batch.
type Handler struct {
	options   Options
	protocol  protocol
	header    http.Header
	transport *http.Transport
	// isLoopback is true if both URLs are on this machine.
	isLoopback bool
	// The last readiness check read token. The service may have created its file after
	// this process started.
	token secret.Token
}

// NewHandler validates options. It does not contact the service.
func NewHandler(options Options) (_ *Handler, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Concurrency, options.Method = max(options.Concurrency, 1), cmp.Or(options.Method, http.MethodPost)
	h := &Handler{options: options, isLoopback: true, transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		MaxIdleConnsPerHost: options.Concurrency,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}}
	switch options.Protocol {
	case config.ProtocolDocument:
		h.protocol = documentProtocol{send: options.Send}
	case config.ProtocolInference:
		h.protocol, h.options.ReadyURL = &inferenceProtocol{send: options.Send}, cmp.Or(options.ReadyURL, getModelURL(options.HandlerURL)+"/ready")
	default:
		h.protocol = &batchProtocol{encoding: mediaTypeJSON}
	}
	for _, address := range []string{options.HandlerURL, cmp.Or(options.ReadyURL, options.HandlerURL)} {
		host, err := parseHost(address, options.AllowPlaintext)
		if err != nil {
			return nil, err
		}
		h.isLoopback = h.isLoopback && pki.IsLoopbackHost(host)
	}
	if h.header, err = expandHeaders(options.Headers); err != nil {
		return nil, err
	}
	return h, h.reloadToken()
}

func (h *Handler) reloadToken() (err error) {
	if h.token, err = h.loadToken(); err != nil {
		return fmt.Errorf("read the handler token: %w", err)
	}
	return nil
}

func parseHost(address string, allowPlaintext bool) (string, error) {
	parsed, err := url.Parse(address)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" {
		return "", fmt.Errorf("%q is not an http or https URL", address)
	}
	host := parsed.Hostname()
	if parsed.Scheme == "http" && !allowPlaintext && !pki.IsLoopbackHost(host) {
		return "", fmt.Errorf("payloads would reach %s unencrypted; use https, or pass --allow-plaintext", host)
	}
	return host, nil
}

// Close releases the idle connections.
func (h *Handler) Close() { h.transport.CloseIdleConnections() }

// CheckReadiness asks the service as Options describes, and learns how to call it.
func (h *Handler) CheckReadiness(ctx context.Context) error {
	if err := h.reloadToken(); err != nil {
		return err
	}
	received, err := h.sendRequest(ctx, http.MethodGet, cmp.Or(h.options.ReadyURL, h.options.HandlerURL), call{})
	if err != nil {
		return err
	}
	if received.status == http.StatusUnauthorized {
		return errors.New("the readiness check got status 401; --handler-token-file or --header must hold the service's credential")
	}
	isReady := received.status/100 == 2
	if h.options.ReadyURL == "" {
		isReady = !slices.Contains([]int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, received.status)
	}
	if !isReady {
		return fmt.Errorf("the readiness check got status %d", received.status)
	}
	return h.protocol.configure(ctx, h, received)
}

// HandleBatch reports a failed call in the results of that call's items.
func (h *Handler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	results := make([]stage.Result, len(items))
	if h.options.Concurrency == 1 {
		h.handleItems(ctx, items, results)
	} else {
		var group errgroup.Group
		group.SetLimit(h.options.Concurrency)
		for index := range items {
			group.Go(func() error {
				h.handleItems(ctx, items[index:index+1], results[index:index+1])
				return nil
			})
		}
		_ = group.Wait() // the calls return no error
	}
	wasSent := func(result stage.Result) bool { return !errors.Is(result.Err, stage.ErrUnavailable) }
	if len(results) > 0 && !slices.ContainsFunc(results, wasSent) {
		return nil, results[0].Err
	}
	waitForRetryTime(ctx, items, results)
	return results, nil
}

func (h *Handler) handleItems(ctx context.Context, items []stage.Item, results []stage.Result) {
	calls, err := h.protocol.encodeCalls(ctx, items, results)
	if err != nil {
		h.failCall(listPointers(results), err)
	}
	for _, c := range calls {
		received, err := h.sendRequest(ctx, h.options.Method, h.options.HandlerURL, c)
		if err == nil {
			err = h.protocol.decodeResponse(received, c.results)
		}
		if err != nil {
			h.failCall(c.results, err)
		}
	}
}

func (h *Handler) failCall(results []*stage.Result, err error) {
	if cause, isNetwork := errors.AsType[*net.OpError](err); isNetwork && cause.Op == "dial" {
		err = stage.Retryable(fmt.Errorf("%w: %w", stage.ErrUnavailable, err))
	} else {
		h.options.Logger.Warn("a call to the handler failed; its items are in doubt", "items", len(results), "error", err)
		err = stage.InDoubt(fmt.Errorf("call the handler: %w", err))
	}
	for _, result := range results {
		*result = stage.Result{Err: err}
	}
}

func listPointers(results []stage.Result) []*stage.Result {
	pointers := make([]*stage.Result, len(results))
	for index := range results {
		pointers[index] = &results[index]
	}
	return pointers
}
