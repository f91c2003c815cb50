package httpstage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/optionheader"
	"example.com/vireo/stage"
)

// documentProtocol calls a plain service: the request's body is one document, and the
// response's body is its output.
type documentProtocol struct {
	send                 string
	allowsCloseDelimited bool
	mapping              optionMapping
}

// UsesPayload implements stage.PayloadUser.
func (h *Handler) UsesPayload() bool {
	return h.options.IsBatchProtocol() || h.options.Send == config.SendPayload
}

// selectContent returns the part of item that config.Service.Send names. A request that was accepted before a stage was
// added in front of this one has no input. The results of parts are an error, because protocolName has no field for them.
func selectContent(item *stage.Item, send, protocolName string) ([]byte, error) {
	switch {
	case len(item.Parts) > 0:
		return nil, fmt.Errorf("the stage joins %d parts, but the protocol %s cannot receive the results of parts; run its workers with the batch protocol",
			len(item.Parts), protocolName)
	case send == config.SendPayload || item.IsFirstStage:
		return item.Payload, nil
	}
	return item.Input, nil
}

func (documentProtocol) configure(context.Context, *Handler, *response) error { return nil }

func (p documentProtocol) encodeCalls(ctx context.Context, items []stage.Item, results []stage.Result) (calls []call, _ error) {
	for index := range items {
		item := &items[index]
		content, contentError := selectContent(item, p.send, config.ProtocolDocument)
		mapped, optionError := p.mapping.apply(item.Options)
		if err := cmp.Or(contentError, optionError); err != nil {
			results[index].Err = err
			continue
		}
		// net/http replays a request by itself if it finds this header in its canonical spelling.
		header := http.Header{"Content-Type": {"application/octet-stream"}, "idempotency-key": {item.IdempotencyKey}}
		setTraceContext(header, item)
		if len(item.Options) > 0 {
			header.Set(optionheader.Name, optionheader.Format(pb.NewOptions(item.Options)))
		}
		calls = append(calls, call{
			header: header, optionHeaders: mapped.headers, optionQuery: mapped.parameters,
			body: content, results: []*stage.Result{&results[index]},
		})
	}
	return calls, nil
}

func (p documentProtocol) decodeResponse(received *response, results []*stage.Result) error {
	switch status := received.status; {
	case status/100 == 2 && received.isTruncated:
		results[0].Err = fmt.Errorf("the service's response exceeds the limit of %d bytes, or %d with object_store",
			pb.MaxPayloadBytes, pb.MaxObjectBytes)
	case status == http.StatusAccepted || status == http.StatusPartialContent:
		return fmt.Errorf("status %d, which holds no complete output", status)
	case status/100 == 2 && !slices.Contains([]string{"", "identity"}, received.header.Get("Content-Encoding")):
		return errors.New("the response has a Content-Encoding that the call did not ask for")
	case status/100 == 2 && received.isCloseDelimited && !p.allowsCloseDelimited && !isCompleteJSON(received):
		return errors.New("the response has neither Content-Length nor chunked encoding, so it may be truncated; " +
			"have the service send one, or accept the risk with --allow-close-delimited")
	case status/100 == 2:
		results[0].Output = received.body
	case status == http.StatusRequestTimeout || status == http.StatusTooEarly:
		results[0].Err = stage.Retryable(fmt.Errorf("the service answered status %d", status))
	case isAccessError(status):
		return fmt.Errorf("status %d; check the service's URL, method and credential", status)
	case status/100 == 4:
		results[0].Err = fmt.Errorf("the service answered status %d: %s", status, received.body)
	default:
		return fmt.Errorf("status %d, expected 2xx or 4xx", status)
	}
	return nil
}

// isAccessError reports whether status refuses a part of the request that is the same for every document.
func isAccessError(status int) bool {
	return slices.Contains([]int{
		http.StatusUnauthorized, http.StatusPaymentRequired, http.StatusForbidden, http.StatusMethodNotAllowed,
		http.StatusProxyAuthRequired, http.StatusMisdirectedRequest, http.StatusUpgradeRequired,
	}, status)
}

// isCompleteJSON reports whether the body is a JSON object or array, of which no prefix is valid.
// The media type must say so, because the first line of JSON Lines is valid too.
func isCompleteJSON(received *response) bool {
	contentType, _, _ := mime.ParseMediaType(received.header.Get("Content-Type")) // an invalid one is not JSON
	isJSON := contentType == string(mediaTypeJSON) || strings.HasSuffix(contentType, "+json")
	return isJSON && json.Valid(received.body) && bytes.ContainsAny(bytes.TrimSpace(received.body)[:1], "{[")
}
