package httpstage

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/stage"
)

func TestResultThatExceedsTheWholeResponseLimitFailsAlone(t *testing.T) {
	for _, encoding := range []mediaType{mediaTypeJSON, mediaTypeMessagePack} {
		body, err := encoding.encodeMessage(batchResponse{resultList{
			{Output: []byte("before"), Final: true},
			{Output: make([]byte, maxOversizeOutputBytes+4*maxResponseBytesPerItem)},
			{Output: []byte{}, Effect: []byte("after"), SkipTo: "index"},
		}}, 0)
		require.NoError(t, err)
		handler, _ := startService(t, 1, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
		handler.protocol = &batchProtocol{encoding}
		results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 3))
		require.NoError(t, err)
		require.Equal(t, []stage.Result{
			{Output: []byte("before"), Final: true}, {Err: errOversizeResult}, {Output: []byte{}, Effect: []byte("after"), SkipTo: "index"},
		}, results, encoding)
	}
}

// filterAndDecode gives p the body one byte at a time, with a limit of 200 bytes for each result.
func filterAndDecode(p protocol, body []byte, resultCount int) ([]stage.Result, error) {
	buffer, results := &resultBuffer{maxBytes: 1000, maxResultBytes: 200}, make([]stage.Result, resultCount)
	if err := p.(responseFilter).filterResponse(buffer, iotest.OneByteReader(bytes.NewReader(body))); err != nil {
		return nil, err
	}
	return results, p.decodeResponse(&response{status: http.StatusOK, body: buffer.body}, listPointers(results))
}

func TestFilterKeepsTheOtherResultsIntact(t *testing.T) {
	delayMs := 1500.0
	deferred := responseItem{Error: &responseError{Message: `"}]} \" {[ \`, RetryAfterMs: &delayMs}}
	for _, encoding := range []mediaType{mediaTypeJSON, mediaTypeMessagePack} {
		body, err := encoding.encodeMessage(batchResponse{resultList{deferred, {Effect: make([]byte, 2000)}, deferred}}, 0)
		require.NoError(t, err)
		results, err := filterAndDecode(&batchProtocol{encoding}, body, 3)
		require.NoError(t, err)
		require.Equal(t, []stage.Result{deferred.convert(), {Err: errOversizeResult}, deferred.convert()}, results)

		for length := range body {
			_, err = filterAndDecode(&batchProtocol{encoding}, body[:length], 3)
			require.Error(t, err, "%s that ends after %d bytes", encoding, length)
		}
	}
}

func TestFilterLimitsAResponseWithoutAnOversizeResult(t *testing.T) {
	for _, encoding := range []mediaType{mediaTypeJSON, mediaTypeMessagePack} {
		body, err := encoding.encodeMessage(batchResponse{make(resultList, 100)}, 0)
		require.NoError(t, err)
		_, err = filterAndDecode(&batchProtocol{encoding}, body, 100)
		require.ErrorContains(t, err, "exceeds 1000 bytes")
	}
	_, err := filterAndDecode(&batchProtocol{mediaTypeMessagePack}, bytes.Repeat([]byte{0x91}, 100), 1)
	require.NotErrorIs(t, err, io.EOF, "the depth of nested arrays is limited")
}

func TestOversizeElementFailsOnlyItsRow(t *testing.T) {
	body := `{"outputs": [{"name": "text", "datatype": "BYTES", "shape": [2, 1], "data": [["` + strings.Repeat(`\"`, 1000) + `"], ["small"]]}]}`
	results, err := filterAndDecode(&inferenceProtocol{}, []byte(body), 2)
	require.NoError(t, err)
	require.Equal(t, []stage.Result{{Err: errOversizeResult}, {Output: []byte("small")}}, results)
}

func TestConnectionThatEndsInAnOversizeResultIsALostService(t *testing.T) {
	handler, _ := startService(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "\x81\xa7results\x91\x81\xa6output\xc6\x7f\xff\xff\xff")
		_, _ = w.Write(make([]byte, maxOversizeOutputBytes+2*maxResponseBytesPerItem))
		panic(http.ErrAbortHandler)
	})
	handler.protocol = &batchProtocol{mediaTypeMessagePack}
	results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 1))
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, worker.ErrServiceLost)
}

func TestMalformedOversizeResponseIsNoLostService(t *testing.T) {
	handler, _ := startService(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "\x81\xa7results\x91\x81\xa6output\xc6\x7f\xff\xff\xff")
		_, _ = w.Write(make([]byte, maxOversizeOutputBytes+2*maxResponseBytesPerItem))
	})
	handler.protocol = &batchProtocol{mediaTypeMessagePack}
	results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 1))
	require.NoError(t, err)
	require.Error(t, results[0].Err)
	require.NotErrorIs(t, results[0].Err, worker.ErrServiceLost)
}

func TestEveryOutputOfAnAtMostOnceBatchMayHaveTheLargestSize(t *testing.T) {
	const maxBytes = 100
	result := `{"output":"` + strings.Repeat("A", maxBytes-30) + `"}`
	for _, isAtMostOnce := range []bool{false, true} {
		buffer := &resultBuffer{maxBytes: maxBytes}
		buffer.allowLargeOutputs(maxBytes, 2, isAtMostOnce)
		err := new(batchProtocol).filterResponse(buffer, strings.NewReader(`{"results":[`+result+","+result+"]}"))
		require.Equal(t, isAtMostOnce, err == nil && strings.Count(string(buffer.body), result) == 2)
	}
}
