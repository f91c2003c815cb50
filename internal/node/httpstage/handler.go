// Package httpstage makes an HTTP service the handler of a stage.
//
// A call is made at most once: it follows no redirect and is never replayed.
// Only a failure to connect proves that the service saw nothing. Every other
// failure may have had its effect, because a proxy may answer 503 for a request that
// its upstream has already processed. Only under the document protocol can a 4xx
// status fail an item for good.
package httpstage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/stage"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// A service that closes an idle connection just as a call is sent leaves that
	// call in doubt. Common servers wait 2 s or more, so this side closes first.
	idleConnectionTimeout = time.Second
)

// Options describes the service.
type Options struct {
	// Without ReadyURL, a model server is asked about its model, and any other service is
	// ready when a GET of HandlerURL gets any answer but 401, 502 to 504, or a new 4xx.
	config.Service
	// TokenPath is the file with the token that every call carries. For the batch protocol the
	// default is the file that TokenFileVariable names, or else UserTokenFile if it exists.
	TokenPath string
	// ClusterTokenPath is the file whose token opens every stage of the cluster, or "". Only TokenPath
	// sends that token to another machine.
	ClusterTokenPath string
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

// responseFilter is implemented by a protocol whose responses hold several results.
type responseFilter interface {
	// filterResponse copies a body from source to target, and marks its results there.
	filterResponse(target *resultBuffer, source io.Reader) error
}

// Handler implements stage.Handler and stage.ReadinessChecker. A readiness check must
// succeed before the first batch.
type Handler struct {
	options   Options
	protocol  protocol
	header    http.Header
	transport *http.Transport
	// isHandlerLoopback is true if HandlerURL is on this machine. The token then never leaves it.
	isHandlerLoopback bool
	// The last readiness check read token. The service may have created its file after
	// this process started.
	token secret.Token
	// hasSeenRoute is set once a readiness check has shown that the service knows the checked URL.
	hasSeenRoute bool
	// workerID is random, and changes after a lost call, which the service may still be running.
	workerID atomic.Uint64
}

// NewHandler validates options. It does not contact the service.
func NewHandler(options Options) (_ *Handler, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Concurrency, options.Method = max(options.Concurrency, 1), cmp.Or(options.Method, http.MethodPost)
	h := &Handler{options: options, transport: &http.Transport{
		DialContext:         dialService,
		TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConnsPerHost: options.Concurrency,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}}
	h.workerID.Store(rand.Uint64())
	switch options.Protocol {
	case config.ProtocolDocument:
		h.protocol = documentProtocol{send: options.Send, allowsCloseDelimited: options.AllowCloseDelimited, mapping: newOptionMapping(&options.Service)}
	case config.ProtocolInference:
		h.options.ReadyURL = cmp.Or(options.ReadyURL, getModelURL(options.HandlerURL)+"/ready")
		h.protocol, err = newInferenceProtocol(options.Service)
		if err != nil {
			return nil, err
		}
	default:
		h.protocol = &batchProtocol{encoding: mediaTypeJSON}
	}
	host, err := parseHost(options.HandlerURL, options.AllowPlaintext)
	if err != nil {
		return nil, err
	}
	h.isHandlerLoopback = pki.IsLoopbackHost(host)
	if _, err := parseHost(h.getProbeURL(), options.AllowPlaintext); err != nil {
		return nil, err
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

// HandleBatch reports a failed call in the results of that call's items.
func (h *Handler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	results, err := h.callService(ctx, items)
	if model, isModel := h.protocol.(*inferenceProtocol); isModel {
		model.confirmMisfits(ctx, h, results)
	}
	// A response can coincide with the timeout. Without ErrItemTimeout, the worker would then exit.
	hasTimedOut := func(result stage.Result) bool {
		return errors.Is(result.Err, stage.ErrItemTimeout) || errors.Is(result.Err, context.DeadlineExceeded)
	}
	if errors.Is(worker.GetContextError(ctx), context.DeadlineExceeded) && !slices.ContainsFunc(results, hasTimedOut) {
		return slices.Repeat([]stage.Result{{Err: h.markInDoubt(stage.ErrItemTimeout)}}, len(items)), nil
	}
	return results, err
}

func (h *Handler) callService(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	if h.options.Concurrency == 1 && h.options.Protocol != config.ProtocolDocument {
		return h.handleItems(ctx, items), nil
	}
	handleItem := func(ctx context.Context, item stage.Item) stage.Result {
		return h.handleItems(ctx, []stage.Item{item})[0]
	}
	return stage.PerItem(h.options.Concurrency, handleItem).HandleBatch(ctx, items)
}

func (h *Handler) handleItems(ctx context.Context, items []stage.Item) []stage.Result {
	results := make([]stage.Result, len(items))
	calls, err := h.protocol.encodeCalls(ctx, items, results)
	if err != nil {
		return slices.Repeat([]stage.Result{{Err: h.markInDoubt(err)}}, len(items))
	}
	mayCall := true
	for _, c := range calls {
		err := stage.ErrNotStarted
		c.expiresAt = c.findExpiry(items, results)
		if mayCall && !c.hasExpired() {
			mayCall, err = h.runCall(ctx, c)
		}
		if err != nil {
			for _, result := range c.results {
				*result = stage.Result{Err: err}
			}
		}
	}
	return results
}

// findExpiry takes the items of the batch, and the slice that c.results points into. It returns the zero time if no item of c expires.
func (c call) findExpiry(items []stage.Item, results []stage.Result) (earliest time.Time) {
	for index := range items {
		expiresAt := items[index].ExpiresAt
		if !expiresAt.IsZero() && (earliest.IsZero() || expiresAt.Before(earliest)) && slices.Contains(c.results, &results[index]) {
			earliest = expiresAt
		}
	}
	return earliest
}

func (c call) hasExpired() bool { return !c.expiresAt.IsZero() && time.Until(c.expiresAt) <= 0 }

// runCall fills c.results, or returns the error of them all. mayCall is false if a further call would fail too.
func (h *Handler) runCall(ctx context.Context, c call) (mayCall bool, _ error) {
	received, err := h.sendRequest(ctx, h.options.Method, h.options.HandlerURL, c)
	if errors.Is(err, stage.ErrNotStarted) {
		return true, err
	}
	if errors.Is(err, errNotConnected) {
		return false, markUnavailable(ctx, err)
	}
	if err != nil || received.status >= http.StatusBadGateway { // a proxy may have lost the call
		h.workerID.Store(rand.Uint64())
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return false, h.markInDoubt(stage.ErrItemTimeout)
	case err != nil:
		return true, h.markInDoubt(fmt.Errorf("%w: %w", worker.ErrServiceLost, err))
	}
	if err := h.findServiceError(ctx, received); err != nil {
		return false, err
	}
	if err := h.protocol.decodeResponse(received, c.results); err != nil {
		if received.status == http.StatusBadGateway {
			err = fmt.Errorf("%w: %w", err, worker.ErrServiceLost) // a proxy's report of the same
		}
		return true, h.markInDoubt(err)
	}
	return true, nil
}

// markUnavailable returns the error of an item that cause kept from reaching the service.
func markUnavailable(ctx context.Context, cause error) error {
	return fmt.Errorf("%w: %w: %w", stage.ErrNotStarted, stage.ErrUnavailable, cmp.Or(worker.GetContextError(ctx), cause))
}

// serviceTextError has a text of the service, which may quote a payload. Error omits it, so that no log holds it.
type serviceTextError struct {
	error
	text string
}

func (h *Handler) markInDoubt(err error) error {
	h.options.Logger.Warn("a call to the handler failed; its items are in doubt", "error", err)
	if cause, hasText := errors.AsType[serviceTextError](err); hasText {
		err = fmt.Errorf("%w: %s", err, cause.text)
	}
	return stage.InDoubt(fmt.Errorf("call the handler: %w", err))
}

func listPointers(results []stage.Result) []*stage.Result {
	pointers := make([]*stage.Result, len(results))
	for index := range results {
		pointers[index] = &results[index]
	}
	return pointers
}
