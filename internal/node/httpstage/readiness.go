package httpstage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/retryafter"
	"example.com/vireo/stage"
)

// This file tells a fault of the service from a fault of a document.

// probeTimeout limits the readiness probe that follows a call with a 4xx status.
const probeTimeout = 5 * time.Second

// CheckReadiness asks the service as Options describes, and learns how to call it.
func (h *Handler) CheckReadiness(ctx context.Context) error {
	if err := h.reloadToken(); err != nil {
		return err
	}
	received, err := h.sendRequest(ctx, http.MethodGet, h.getProbeURL(), call{})
	if err != nil {
		return err
	}
	if err := h.checkProbeStatus(received.status); err != nil {
		return err
	}
	if received.status/100 == 2 || received.status == http.StatusMethodNotAllowed || received.status == http.StatusNotImplemented {
		h.hasSeenRoute = true
	}
	return h.protocol.configure(ctx, h, received)
}

func (h *Handler) getProbeURL() string { return cmp.Or(h.options.ReadyURL, h.options.HandlerURL) }

// checkProbeStatus returns nil if status, the answer to a GET of getProbeURL, shows that the service is ready.
func (h *Handler) checkProbeStatus(status int) error {
	var isReady bool
	switch {
	case status == http.StatusUnauthorized:
		return errors.New("the readiness check got status 401; --handler-token-file or --header must hold the service's credential")
	case h.options.ReadyURL != "":
		isReady = status/100 == 2
	case status/100 == 4 && status != http.StatusMethodNotAllowed && status != http.StatusTooManyRequests:
		// Some servers always answer 403 or 404 to a GET of a route for POST, so only a change is evidence.
		isReady = !h.hasSeenRoute
	default:
		isReady = !slices.Contains([]int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, status)
	}
	if !isReady {
		return fmt.Errorf("the readiness check got status %d", status)
	}
	return nil
}

// findServiceError returns the error of a call's items if received describes the service and
// not them. Otherwise it returns nil, and the protocol decodes the response.
func (h *Handler) findServiceError(ctx context.Context, received *response) error {
	status := received.status
	if slices.Contains(h.options.NotStartedStatuses, status) {
		return stage.RetryAfter(fmt.Errorf("%w: the service answered status %d", stage.ErrNotStarted, status), retryafter.Parse(received.header))
	}
	if status == http.StatusTooManyRequests || (status == http.StatusServiceUnavailable && received.header.Get("Retry-After") != "") {
		return stage.RetryAfter(fmt.Errorf("the service answered status %d", status), retryafter.Parse(received.header))
	}
	if status/100 != 4 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe, err := h.sendRequest(ctx, http.MethodGet, h.getProbeURL(), call{})
	if err == nil && h.checkProbeStatus(probe.status) != nil {
		cause := fmt.Errorf("%w: the call got status %d, and the readiness check %d", stage.ErrUnavailable, status, probe.status)
		if probe.status != status {
			return h.markInDoubt(cause) // the document may have broken the service
		}
		return stage.RetryAfter(cause, 0)
	}
	if status != http.StatusNotFound {
		return nil
	}
	if h.options.ReadyURL != "" {
		probe, err = h.sendRequest(ctx, http.MethodGet, h.options.HandlerURL, call{})
	}
	if err != nil || probe.status == status || probe.status > http.StatusNotImplemented {
		return h.markInDoubt(errors.New("status 404, and a GET of the handler's URL did not show that its route exists"))
	}
	return nil
}
