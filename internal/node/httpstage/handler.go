// Package httpstage makes an HTTP service the handler of a stage.
//
// A call is made at most once: it follows no redirect and is never replayed.
// Only a failure to connect proves that the service saw nothing. Every other
// failure leaves the call's items in doubt, whatever its status code, because a
// proxy may answer 503 for a request that its upstream has already processed.
package httpstage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/stage"
)

const (
	connectTimeout = 2 * time.Second
	// A service that closes an idle connection just as a call is sent leaves that
	// call in doubt. Common servers wait 2 s or more, so this side closes first.
	idleConnectionTimeout = time.Second
	// An output and an effect in base64, with room for escaping and the other keys.
	maxResponseBytesPerItem = 4 * pb.MaxPayloadBytes
)

// Options describes the service.
type Options struct {
	// URL receives the batches.
	URL string
	// ReadinessURL answers a GET with 2xx when the service is ready. If it is
	// empty, the service is ready when a GET of URL gets any answer but 401
	// and 502 to 504.
	ReadinessURL string
	// TokenPath is the file with the token that every call carries. The default is
	// the file that TokenFileVariable names, or else UserTokenFile if it exists.
	TokenPath string
	// Concurrency above 1 sends each item in a call of its own, that many at a time.
	Concurrency int
	// AllowPlaintext permits an http URL whose host is not loopback.
	AllowPlaintext bool
	Logger         *slog.Logger
}

// Handler implements stage.Handler and stage.ReadinessChecker.
type Handler struct {
	options   Options
	transport *http.Transport
	// isLoopback is true if both URLs are on this machine.
	isLoopback bool
	// The last readiness check chose encoding and read token. The service may have
	// created the token's file after this process started.
	encoding mediaType
	token    secret.Token
}

// NewHandler validates options. It does not contact the service.
func NewHandler(options Options) (*Handler, error) {
	if options.Concurrency < 1 {
		return nil, fmt.Errorf("concurrency is %d, expected 1 or more", options.Concurrency)
	}
	h := &Handler{options: options, isLoopback: true, encoding: mediaTypeJSON, transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		MaxIdleConnsPerHost: options.Concurrency,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}}
	for _, address := range []string{options.URL, cmp.Or(options.ReadinessURL, options.URL)} {
		host, err := parseHost(address, options.AllowPlaintext)
		if err != nil {
			return nil, err
		}
		h.isLoopback = h.isLoopback && pki.IsLoopbackHost(host)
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

// CheckReadiness asks the service as Options.ReadinessURL describes, and selects
// MessagePack if the response's Accept-Post header lists it.
func (h *Handler) CheckReadiness(ctx context.Context) error {
	if err := h.reloadToken(); err != nil {
		return err
	}
	response, err := h.sendRequest(ctx, http.MethodGet, cmp.Or(h.options.ReadinessURL, h.options.URL), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return errors.New("the readiness check got status 401; --handler-token-file must hold the service's token")
	}
	isReady := response.StatusCode/100 == 2
	if h.options.ReadinessURL == "" {
		isReady = !slices.Contains([]int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode)
	}
	if !isReady {
		return fmt.Errorf("the readiness check got status %d", response.StatusCode)
	}
	h.encoding = mediaTypeJSON
	if strings.Contains(response.Header.Get("Accept-Post"), string(mediaTypeMessagePack)) {
		h.encoding = mediaTypeMessagePack
	}
	return nil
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
	return results, nil
}

func (h *Handler) handleItems(ctx context.Context, items []stage.Item, results []stage.Result) {
	err := h.callService(ctx, items, results)
	if err == nil {
		return
	}
	if cause, isNetwork := errors.AsType[*net.OpError](err); isNetwork && cause.Op == "dial" {
		err = stage.Retryable(fmt.Errorf("%w: %w", stage.ErrUnavailable, err))
	} else {
		h.options.Logger.Warn("a call to the handler failed; its items are in doubt", "items", len(items), "error", err)
		err = stage.InDoubt(fmt.Errorf("call the handler: %w", err))
	}
	for index := range results {
		results[index] = stage.Result{Err: err}
	}
}

func (h *Handler) callService(ctx context.Context, items []stage.Item, results []stage.Result) error {
	body, err := encodeRequest(ctx, h.encoding, items)
	if err != nil {
		return err
	}
	response, err := h.sendRequest(ctx, http.MethodPost, h.options.URL, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		// The body may quote a payload, so it is not reported.
		return fmt.Errorf("status %d, expected 200", response.StatusCode)
	}
	maxBytes := int64(len(items)) * maxResponseBytesPerItem
	received := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxBytes)+bytes.MinRead))
	if _, err := received.ReadFrom(http.MaxBytesReader(nil, response.Body, maxBytes)); err != nil {
		return fmt.Errorf("read the response: %w", err)
	}
	return decodeResponse(h.encoding, received.Bytes(), results)
}

func (h *Handler) sendRequest(ctx context.Context, method, address string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// An Idempotency-Key header would make net/http replay the call by itself.
	request.Header.Set("Content-Type", string(h.encoding))
	if h.token != "" {
		request.Header.Set(TokenHeader, string(h.token))
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	return h.transport.RoundTrip(request)
}
