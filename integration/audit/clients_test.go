package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"time"

	"example.com/vireo/client"
)

func (h *harness) newTraceparent() string {
	return fmt.Sprintf("00-%032x-0000000000000001-01", h.attemptCount.Add(1))
}

// sendHTTP makes and records one attempt, on a random gateway. query may be "".
func (h *harness) sendHTTP(a attempt, query string) attempt {
	gateways := h.cluster.ListGatewayURLs()
	method, address := http.MethodPost, gateways[rand.N(len(gateways))]+"/v1/streams/"+a.stream+"/requests"
	if a.isGet {
		method, address = http.MethodGet, address+"/"+url.PathEscape(a.key)
	}
	if a.isCancel {
		method = http.MethodDelete
	}
	if a.isMarked {
		query += fmt.Sprintf("&elapsed_ms=%d", a.elapsed.Milliseconds()+1)
	}
	request, err := http.NewRequest(method, address+"?"+query, strings.NewReader(a.payload))
	if err != nil {
		panic(err)
	}
	// With GetBody, net/http silently repeats a POST that has an Idempotency-Key.
	request.GetBody = nil
	a.traceparent, a.response = h.newTraceparent(), response{}
	request.Header.Set("Traceparent", a.traceparent)
	request.Header.Set("Idempotency-Key", a.key)
	firstSentAt := h.startedAt.Add(cmp.Or(a.firstSentAt, h.getTime()))
	request.Header.Set("Vireo-First-Sent", fmt.Sprintf("%.3f", float64(firstSentAt.UnixMilli())/1e3))
	request.Header.Set("Vireo-Wait-Ms", a.waitMs)
	request.Header.Set("Authorization", "Bearer "+h.cluster.Token)

	a.sentAt = h.getTime()
	if err := h.receiveResponse(request, &a); err != nil {
		a.httpCode, a.response = 0, response{Status: statusNoResponse}
	}
	return h.recordAttempt(a)
}

// receiveResponse leaves a body that is not JSON for the rules to report.
func (h *harness) receiveResponse(request *http.Request, a *attempt) error {
	var connection *timedConnection
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn.(*timedConnection) }}
	received, err := h.httpClient.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil {
		return err
	}
	defer received.Body.Close()
	writtenAt, roundTrip := connection.getRoundTrip()
	a.writtenAt, a.roundTrip = writtenAt.Sub(h.startedAt), roundTrip
	body, err := io.ReadAll(received.Body)
	a.httpCode, a.hasRetryAfter = received.StatusCode, received.Header.Get("Retry-After") != ""
	if json.Unmarshal(body, &a.response) == nil && a.Status == "" {
		a.Status = statusError
	}
	return err
}

func (h *harness) recordAttempt(a attempt) attempt {
	a.receivedAt = cmp.Or(a.receivedAt, h.getTime())
	h.update(func(r *record) { r.attempts = append(r.attempts, a) })
	return a
}

// submitHTTP follows docs/api.md: it resends, marked, while the answer is in doubt.
func (h *harness) submitHTTP(ctx context.Context, name keyName, payload, query string) attempt {
	startedAt := h.getTime()
	last := h.sendHTTP(attempt{keyName: name, payload: payload, firstSentAt: startedAt}, query)
	for backoff := 25 * time.Millisecond; last.isInDoubt() && ctx.Err() == nil; backoff = min(2*backoff, time.Second) {
		time.Sleep(backoff)
		last = h.resendHTTP(attempt{keyName: name, payload: payload, firstSentAt: startedAt}, query)
	}
	return last
}

func (h *harness) resendHTTP(a attempt, query string) attempt {
	a.isMarked, a.elapsed = true, h.getTime()-a.firstSentAt
	return h.sendHTTP(a, query)
}

// submitUntilAccepted also tries again after a refusal.
func (h *harness) submitUntilAccepted(name keyName, payload, query string) (last attempt) {
	ctx := h.newTimeoutContext()
	h.waitUntil("the cluster accepts "+name.key, func() bool {
		last = h.submitHTTP(ctx, name, payload, query)
		return last.RequestID != ""
	})
	return last
}

// readOutcome returns the first read that has an outcome or finds no request.
func (h *harness) readOutcome(name keyName) (last attempt) {
	h.waitUntil(name.key+" has an outcome or is absent", func() bool {
		last = h.sendHTTP(attempt{keyName: name, isGet: true}, "wait=outcome")
		return last.isOutcome() || last.httpCode == http.StatusNotFound
	})
	return last
}

func (h *harness) submitSDK(sdk *client.Client, name keyName, payload string) {
	a := attempt{keyName: name, payload: payload, isSDK: true, traceparent: h.newTraceparent(), sentAt: h.getTime()}
	// The answer carries the error too.
	answer, _ := sdk.Submit(h.t.Context(), client.Request{
		Stream: name.stream, Key: name.key, Payload: []byte(payload), Traceparent: a.traceparent, StartedAt: h.startedAt.Add(a.sentAt),
	})
	a.receivedAt = h.getTime()
	a.response = response{Status: string(answer.Status), Result: answer.Result, CompletedLate: answer.CompletedLate, Late: answer.Late}
	if answer.RequestID != nil {
		a.RequestID = answer.RequestID.Format()
	}
	if answer.Error != nil {
		a.Error.Code, a.Error.Message = answer.Error.Code, answer.Error.Message
	}
	h.recordAttempt(a)
}

// readFeed passes each effect of cell in [0, end) to store, until ctx ends.
func (h *harness) readFeed(ctx context.Context, admin *client.Client, cell int, end uint64, store func(*record, effect)) {
	for read, err := range admin.Feed(cell).ReadRange(ctx, 0, end) {
		if err != nil {
			if ctx.Err() == nil {
				h.t.Errorf("read the feed of cell %d: %v", cell, err)
			}
			return
		}
		h.update(func(r *record) {
			store(r, effect{cell: cell, offset: read.Offset, requestID: read.RequestId.Format(), stage: read.Stage, data: string(read.Data)})
		})
	}
}
