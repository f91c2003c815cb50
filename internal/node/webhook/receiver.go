package webhook

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/retryafter"
)

const (
	// Standard Webhooks requires keys of this size.
	minKeyBytes, maxKeyBytes = 24, 64
	maxResponseBytes         = 64 << 10
	warningInterval          = 10 * time.Second
)

var errGone = errors.New("the receiver answered 410 Gone, which asks for no more messages")

// receiver is the HTTP endpoint that all cells share.
type receiver struct {
	options        Options
	listStageNames func() []string
	signers        []*standardwebhooks.Webhook
	client         *http.Client
	// destination identifies the URL in the cluster.
	destination string
	throttle    *throttle
	retrySlots  *semaphore.Weighted
	// failingSince is the time of the first failure since the last confirmation, or nil.
	failingSince atomic.Pointer[time.Time]

	retryWarnings, parkingWarnings rate.Sometimes
}

func newReceiver(options Options, listStageNames func() []string) (*receiver, error) {
	// The errors omit the URL, which may hold a credential.
	parsed, err := url.Parse(options.URL)
	switch {
	case err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "":
		return nil, errors.New("the webhook URL is not an http or https URL")
	case parsed.Scheme == "http" && !options.AllowPlaintext && !pki.IsLoopbackHost(parsed.Hostname()):
		return nil, fmt.Errorf("results would reach %s unencrypted; use https or --allow-plaintext", parsed.Host)
	case options.Stream == "":
		return nil, errors.New("the stream's name is empty")
	case options.Concurrency <= 0 || options.Timeout <= 0 || options.RetryTimeout <= 0 || options.LateMargin < 0:
		return nil, errors.New("the concurrency and both timeouts must be positive, and the late margin at least 0")
	case len(options.Secrets) == 0:
		return nil, errors.New("no signing secret is given")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = options.Concurrency, options.Concurrency
	// With one connection for each attempt, a timeout leaves a dead connection, and a deadline can discard what is unsent.
	transport.Protocols, transport.TLSClientConfig.NextProtos = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	r := &receiver{
		options: options, listStageNames: listStageNames, destination: formatDestination(*parsed),
		throttle: newThrottle(options.Concurrency), retrySlots: semaphore.NewWeighted(int64(options.Concurrency+1) / 2),
		retryWarnings: rate.Sometimes{Interval: warningInterval}, parkingWarnings: rate.Sometimes{Interval: warningInterval},
		// A redirect would let the receiver choose a URL, which only the operator may.
		client: &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
	for index, secret := range options.Secrets {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		if err != nil || len(key) < minKeyBytes || len(key) > maxKeyBytes {
			return nil, fmt.Errorf("signing secret %d is not whsec_ followed by %d to %d bytes in base64", index+1, minKeyBytes, maxKeyBytes)
		}
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		r.signers = append(r.signers, signer)
	}
	return r, nil
}

// formatDestination omits the user and the password, which can change, and hashes the path and the query, which may be secret.
func formatDestination(address url.URL) string {
	address.User = nil
	digest := sha256.Sum256([]byte(address.String()))
	return fmt.Sprintf("%s#%x", address.Host, digest[:6])
}

func (r *receiver) selectFeed(cluster *client.Client, cell int) client.Feed {
	return cluster.OutcomeFeed(cell, r.options.Stream).WithDestination(r.destination).WithoutDownloads()
}

// message is the body of a webhook.
type message struct {
	Type      string               `json:"type"`
	Timestamp time.Time            `json:"timestamp"`
	Data      *answerjson.Document `json:"data"`
	// dueAt is the last time at which sending it is proven to be on time; zero if there is none.
	dueAt  time.Time
	offset uint64
	// resultObject is set if the result is in the object store. Data.Result is then empty until loadResult.
	resultObject *pb.Object
	// attemptedAt is the start of the latest attempt.
	attemptedAt time.Time
	// rejection is set while the message is parked.
	rejection *pb.Rejection
}

// newMessage copies record, which aliases all of page. The read of page began at requestedAt.
func (r *receiver) newMessage(record *pb.Effect, page *pb.ReadFeedResponse, requestedAt time.Time) *message {
	completion := proto.CloneOf(record.Completion)
	if cause := completion.GetOutcome().GetError(); cause != nil {
		cause.Code, cause.Message = strings.Clone(cause.Code), strings.Clone(cause.Message)
	}
	completedAt := requestedAt.Add(time.Duration(completion.GetCompletedClockUs()-page.ClockUs) * time.Microsecond)
	document := answerjson.NewFeedDocument(r.options.Stream, &pb.Effect{RequestId: record.RequestId, Key: strings.Clone(record.Key), Completion: completion}, r.listStageNames())
	m := &message{Type: "request." + document.Status, Timestamp: completedAt.UTC().Truncate(time.Millisecond), Data: document}
	m.offset, m.resultObject = record.Offset, completion.GetOutcome().GetResultObject()
	if parked := record.Rejection; parked != nil {
		m.rejection = &pb.Rejection{Offset: record.Offset, Reason: strings.Clone(parked.Reason), ParkedUnixMs: parked.ParkedUnixMs}
	}
	if timeLeft, isProven := page.ComputeTimeLeft(record); isProven {
		m.dueAt = requestedAt.Add(timeLeft - r.options.LateMargin)
	}
	return m
}

// computeWeight returns the share of maxPendingBytes that m takes with its result.
func (m *message) computeWeight() int64 {
	return min(recordOverheadBytes+max(int64(len(m.Data.Result)), m.resultObject.GetSizeBytes()), maxPendingBytes/4)
}

// loadResult makes one attempt to download a large result.
func (m *message) loadResult(ctx context.Context, feed client.Feed) (err error) {
	if m.resultObject == nil {
		return nil
	}
	m.Data.Result, err = feed.DownloadResult(ctx, m.resultObject)
	if err != nil {
		return fmt.Errorf("download the result: %s", status.Convert(err).Message())
	}
	return nil
}

func (r *receiver) sendRequest(ctx context.Context, m *message) error {
	request, err := r.newRequest(ctx, m)
	if err != nil {
		return err
	}
	request, stop := limitStall(request, r.options.Timeout)
	defer stop()
	var response *http.Response
	if m.Data.Late {
		response, err = r.client.Do(request)
	} else {
		response, err = sendBeforeDeadline(r.client, request, m.dueAt)
	}
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		return urlError.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // lets the connection be reused
	switch {
	case response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusGone:
		return errGone
	default:
		return &statusError{statusCode: response.StatusCode, retryAfter: min(retryafter.Parse(response.Header), maxRetryAfter)}
	}
}

func (r *receiver) newRequest(ctx context.Context, m *message) (*http.Request, error) {
	now, id := time.Now(), "msg_"+m.Data.RequestID
	m.Data.Late = now.After(m.dueAt)
	body, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	signatures := make([]string, len(r.signers))
	for index, signer := range r.signers {
		if signatures[index], err = signer.Sign(id, now, body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.options.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}
