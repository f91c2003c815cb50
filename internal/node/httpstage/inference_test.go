package httpstage

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

const modelPath = "/v2/models/m/versions/2"

// modelServer has the three endpoints of one model.
type modelServer struct {
	readiness, inputs, outputs string
	// configured is config.Service.ModelMetadata.
	configured string
	// response is the body of every answer; by default the outputs are the request's inputs.
	response string
	status   int
	requests []string
	// header is that of the last request.
	header http.Header
}

func (s *modelServer) ServeHTTP(response http.ResponseWriter, r *http.Request) {
	switch r.Method + " " + r.URL.Path {
	case "GET " + modelPath + "/ready":
		_, _ = io.WriteString(response, s.readiness)
	case "GET " + modelPath:
		_, _ = io.WriteString(response, `{"name": "m", "platform": "", "inputs": [`+s.inputs+`], "outputs": [`+s.outputs+`]}`)
	case "POST " + modelPath + "/infer":
		body, _ := io.ReadAll(r.Body)
		s.requests, s.header = append(s.requests, string(body)), r.Header
		if body = bytes.Replace(body, []byte(`"inputs"`), []byte(`"model_name":"m","outputs"`), 1); s.response != "" {
			body = []byte(s.response)
		}
		response.WriteHeader(max(s.status, http.StatusOK))
		_, _ = response.Write(body)
	default:
		http.NotFound(response, r)
	}
}

func (s *modelServer) start(t *testing.T) *Handler {
	t.Helper()
	return startReadyHandler(t, config.Service{
		HandlerURL: modelPath + "/infer", Protocol: config.ProtocolInference, Send: config.SendPayload, ModelMetadata: s.configured,
	}, s)
}

func TestItemsBecomeTheRowsOfTheModelsInputs(t *testing.T) {
	for name, test := range map[string]struct {
		inputs                     string
		payloads, expectedRequests []string
	}{
		"text": {`{"name": "t", "datatype": "BYTES", "shape": [-1, 1]}`, []string{`a "b"`, "", "é"},
			[]string{`{"inputs":[{"name":"t","datatype":"BYTES","shape":[3,1],"data":["a \"b\"","","é"]}]}`}},
		"no metadata": {"", []string{"a", "b"},
			[]string{`{"inputs":[{"name":"input","datatype":"BYTES","shape":[2],"data":["a","b"]}]}`}},
		"matrix": {`{"name": "x", "datatype": "FP32", "shape": [-1, 2, 2]}`, []string{"[[1,2],[3,4.5]]", "[[5,6],[7,8]]"},
			[]string{`{"inputs":[{"name":"x","datatype":"FP32","shape":[2,2,2],"data":[1,2,3,4.5,5,6,7,8]}]}`}},
		"variable length": {`{"name": "x", "datatype": "INT64", "shape": [-1, -1]}`, []string{"[1]", "[2,3]", "[9007199254740993]", "[]"}, []string{
			`{"inputs":[{"name":"x","datatype":"INT64","shape":[2,1],"data":[1,9007199254740993]}]}`,
			`{"inputs":[{"name":"x","datatype":"INT64","shape":[1,2],"data":[2,3]}]}`,
			`{"inputs":[{"name":"x","datatype":"INT64","shape":[1,0],"data":[]}]}`,
		}},
		"two inputs": {`{"name": "x", "datatype": "UINT8", "shape": [-1, 2]}, {"name": "b", "datatype": "BOOL", "shape": [-1]}`,
			[]string{`{"b":true,"x":[1,2]}`, `{"b":false,"x":[3,4]}`},
			[]string{`{"inputs":[{"name":"x","datatype":"UINT8","shape":[2,2],"data":[1,2,3,4]},{"name":"b","datatype":"BOOL","shape":[2],"data":[true,false]}]}`}},
	} {
		server := &modelServer{inputs: test.inputs}
		require.Equal(t, test.payloads, describeResults(t, server.start(t), test.payloads...), name)
		require.Equal(t, test.expectedRequests, server.requests, name)
	}
}

func TestItemThatDoesNotFitTheModelFailsAlone(t *testing.T) {
	numeric := &modelServer{inputs: `{"name": "x", "datatype": "FP32", "shape": [-1, 2]}`}
	require.Equal(t, []string{
		`failed: the model's input "x": the value has shape [3], expected [2]`,
		"[1,2]",
		`failed: the model's input "x": the arrays of one level differ in length or depth`,
		`failed: the model's input "x": the value is absent or has an element that is not FP32`,
		`failed: the payload is not a JSON value for the model's input "x" of shape [-1 2]: text follows the first JSON value`,
	}, describeResults(t, numeric.start(t), "[1,2,3]", "[1,2]", "[1,[2]]", `[1,"2"]`, "[1,2] [3,4]"))
	require.Equal(t, []string{`failed: the payload is not UTF-8, which the model's input "input" requires in JSON`, "a"},
		describeResults(t, new(modelServer).start(t), "\xff", "a"))
}

func TestResponseIsSplitByRowOrLeftInDoubt(t *testing.T) {
	server := new(modelServer)
	handler := server.start(t)
	for outputs, expected := range map[string]string{
		`{"name": "y", "datatype": "FP32", "shape": [2, 2], "data": [[1, 2], [3, 4]]}`: "[3,4]",
		`{"name": "y", "datatype": "FP32", "shape": [1, 2], "data": [1, 2]}`:           `in doubt: invalid response: output "y" has shape [1 2], expected a first dimension of 2`,
		`{"name": "y", "datatype": "FP32", "shape": [2, 2], "data": [1, 2, 3]}`:        `in doubt: invalid response: output "y" has 3 elements, which do not fill its shape [2 2]`,
		`{"name": "y", "datatype": "FP32", "shape": [2, 9999999999, 0], "data": []}`:   `in doubt: invalid response: output "y" has 0 elements, which do not fill its shape [2 9999999999 0]`,
		``: "in doubt: invalid response: it has no outputs",
	} {
		server.response = `{"model_name": "m", "outputs": [` + outputs + `]}`
		require.Equal(t, expected, describeResults(t, handler, "a", "b")[1])
	}
}

func TestServersErrorReachesOnlyAnItemThatWasAlone(t *testing.T) {
	handler := (&modelServer{status: http.StatusBadRequest, response: `{"error": "cannot parse a"}`}).start(t)
	const prefix = "in doubt: the model declares no inputs and was sent text; --model-metadata can declare them: "
	require.Equal(t, prefix+"status 400, expected 200", describeResults(t, handler, "a", "b")[1])
	require.Equal(t, []string{prefix + "status 400: cannot parse a"}, describeResults(t, handler, "a"))
}

func TestModelMustBeReadyAndTakeBatches(t *testing.T) {
	server := &modelServer{readiness: `{"name": "m", "ready": true}`}
	handler := server.start(t)
	server.inputs = `{"name": "x", "datatype": "FP32", "shape": [4]}`
	require.ErrorContains(t, handler.CheckReadiness(t.Context()), "expected a first dimension of -1")
	server.readiness = `{"name": "m", "ready": false}`
	require.ErrorContains(t, handler.CheckReadiness(t.Context()), "not ready")
}

func TestInferenceCallHasTheTraceContextOfItsFirstSampledItem(t *testing.T) {
	const prefix = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-"
	server := new(modelServer)
	_, err := server.start(t).HandleBatch(t.Context(), []stage.Item{
		{}, {Traceparent: prefix + "00", Tracestate: "a=0"}, {Traceparent: prefix + "01", Tracestate: "a=1"}, {Traceparent: prefix + "03"},
	})
	require.NoError(t, err)
	require.Equal(t, []string{prefix + "01", "a=1"}, append(server.header["Traceparent"], server.header["Tracestate"]...))
}

func TestNumberMustFitItsDatatype(t *testing.T) {
	for datatype, test := range map[string]struct{ valid, invalid []string }{
		"INT32":  {[]string{"-2147483648"}, []string{"1.9", "2147483648", "1e-1", "1.0e1"}},
		"UINT8":  {[]string{"0", "255"}, []string{"-1", "256"}},
		"UINT64": {[]string{"18446744073709551615"}, []string{"18446744073709551616"}},
		"FP16":   {[]string{"65504"}, []string{"-7e4"}},
		"FP32":   {[]string{"0.1", "1e-50"}, []string{"1e39", "null"}},
	} {
		server := &modelServer{inputs: `{"name": "x", "datatype": "` + datatype + `", "shape": [-1]}`}
		handler := server.start(t)
		require.Equal(t, test.valid, describeResults(t, handler, test.valid...))
		for _, number := range test.invalid {
			require.Regexp(t, "^failed: the model's input .* not "+datatype, describeResults(t, handler, number)[0], number)
			server.response = `{"outputs": [{"name": "y", "datatype": "` + datatype + `", "shape": [2], "data": [1, ` + number + `]}]}`
			expected := []string{"1", `failed: the model's output "y" has an element that is not ` + datatype}
			require.Equal(t, expected, describeResults(t, handler, "1", "2"), number)
		}
	}
	integers := &modelServer{inputs: `{"name": "x", "datatype": "INT8", "shape": [-1, 2]}`}
	require.Equal(t, []string{"[2,3]"}, describeResults(t, integers.start(t), "\uFEFF[2.0, 3]\r\n"))
}

func TestVariableDimensionIsAnArrayOfAnyLength(t *testing.T) {
	const declared = `{"name": "t", "datatype": "BYTES", "shape": [-1, -1]}`
	server, payloads := &modelServer{inputs: declared, outputs: declared}, []string{`["a","b","c"]`, `["a"]`, `[]`}
	handler := server.start(t)
	require.Equal(t, payloads, describeResults(t, handler, payloads...))
	require.Contains(t, server.requests[0], `"shape":[1,3]`)
	require.Contains(t, describeResults(t, handler, "text")[0], "failed: the payload is not a JSON value")
	require.Contains(t, describeResults(t, (&modelServer{inputs: declared}).start(t), payloads...)[0], "declare its shape with --model-metadata")
}

func TestBytesThatJSONCannotCarryAreNeverReplaced(t *testing.T) {
	server := &modelServer{inputs: `{"name": "t", "datatype": "BYTES", "shape": [-1, -1]}`}
	handler := server.start(t)
	setOutput := func(elements ...string) {
		server.response = fmt.Sprintf(`{"outputs": [{"datatype": "BYTES", "shape": [%d], "data": ["%s"]}]}`,
			len(elements), strings.Join(elements, `","`))
	}
	for _, element := range []string{"\x89PNG", `\udc89PNG`, `\\\ud83d`} {
		require.Contains(t, describeResults(t, handler, `["`+element+`"]`)[0], "failed: the payload is not JSON in UTF-8")
		setOutput("text", element)
		descriptions := describeResults(t, handler, "[]", "[]")
		require.Equal(t, "text", descriptions[0])
		require.Contains(t, descriptions[1], "in doubt: the model's output is not UTF-8")
		setOutput(element)
		require.Contains(t, describeResults(t, handler, "[]")[0], "failed: the model's output is not UTF-8")
	}
	setOutput(`\ufffd\ud83d\ude00\\udc89`)
	require.Equal(t, []string{"\uFFFD\U0001F600" + `\udc89`}, describeResults(t, handler, "[]"))
}

func TestConfiguredMetadataDescribesAModelThatDeclaresNothing(t *testing.T) {
	server := &modelServer{configured: `{"parameters": {"content_type": "pd"},
		"inputs": [{"name": "x", "datatype": "FP64", "shape": [-1, 2], "parameters": {"content_type": "np"}}],
		"outputs": [{"name": "predict_proba", "datatype": "FP64", "shape": [-1, 2]}]}`}
	require.Equal(t, []string{"[1,2.5]", "[3,4]"}, describeResults(t, server.start(t), "[1,2.5]", "[3,4]"))
	require.JSONEq(t, `{"parameters": {"content_type": "pd"}, "outputs": [{"name": "predict_proba"}],
		"inputs": [{"name": "x", "datatype": "FP64", "shape": [2, 2], "data": [1, 2.5, 3, 4], "parameters": {"content_type": "np"}}]}`,
		server.requests[0])

	for text, expected := range map[string]string{
		`{"input": []}`: `unknown field "input"`,
		`{"inputs": [{"name": "x", "datatype": "float", "shape": [-1]}]}`: `tensor "x" needs`,
		`{"inputs": [{"name": "x", "datatype": "FP32", "shape": [4]}]}`:   "expected a first dimension of -1",
	} {
		_, err := parseModelMetadata(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestServersErrorIsNotLogged(t *testing.T) {
	handler := (&modelServer{status: http.StatusBadRequest, response: `{"error": "cannot parse confidential"}`}).start(t)
	var output bytes.Buffer
	handler.options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	require.Contains(t, describeResults(t, handler, "confidential")[0], "confidential")
	require.Contains(t, output.String(), "status 400")
	require.NotContains(t, output.String(), "confidential")
}

func TestNullOutputFailsItsItem(t *testing.T) {
	for datatype, element := range map[string]string{"BYTES": `"true"`, "BOOL": "true"} {
		server := &modelServer{response: `{"outputs": [{"name": "y", "datatype": "` + datatype + `", "shape": [2], "data": [` + element + `, null]}]}`}
		expected := []string{"true", `failed: the model's output "y" has an element that is not ` + datatype}
		require.Equal(t, expected, describeResults(t, server.start(t), "a", "b"))
	}
}

func TestRateLimitStopsTheCallsForOtherShapes(t *testing.T) {
	server := &modelServer{inputs: `{"name": "x", "datatype": "INT64", "shape": [-1, -1]}`, status: http.StatusTooManyRequests}
	results, err := server.start(t).HandleBatch(t.Context(), []stage.Item{{Payload: []byte("[1]")}, {Payload: []byte("[1,2]")}})
	require.NoError(t, err)
	require.Len(t, server.requests, 1)
	require.ErrorIs(t, results[1].Err, stage.ErrNotStarted)
}

func TestItemIsNotFailedByStaleMetadata(t *testing.T) {
	server := &modelServer{inputs: `{"name": "x", "datatype": "INT64", "shape": [-1, 1]}`}
	handler := server.start(t)
	server.inputs = `{"name": "x", "datatype": "INT64", "shape": [-1, 2]}`
	results, err := handler.HandleBatch(t.Context(), []stage.Item{{Payload: []byte("[1,2]")}})
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, stage.ErrNotStarted)
	require.Equal(t, []string{"[1,2]"}, describeResults(t, handler, "[1,2]"))
}

func FuzzInferenceMessages(f *testing.F) {
	f.Add([]byte(`{"outputs": [{"name": "y", "datatype": "BYTES", "shape": [1, 1], "data": [["a"]]}]}`))
	f.Add([]byte(`{"outputs": [{"name": "y", "datatype": "BYTES", "shape": [1, 0], "data": []}]}`))
	f.Add([]byte(`[[1], [2]]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		protocol := &inferenceProtocol{send: config.SendPayload, inputs: []tensor{{Name: "x", Datatype: "FP32", Shape: []int{-1, -1, 1}}}}
		results := make([]stage.Result, 1)
		if calls, err := protocol.encodeCalls(t.Context(), []stage.Item{{Payload: body}}, results); err != nil || (len(calls) == 0) != (results[0].Err != nil) {
			t.Errorf("the item has %d calls and error %v; encodeCalls returned %v", len(calls), results[0].Err, err)
		}
		err := protocol.decodeResponse(&response{status: http.StatusOK, body: body}, listPointers(results))
		if err == nil && results[0].Output == nil && results[0].Err == nil {
			t.Error("the result has neither an output nor an error")
		}
	})
}

func TestLaterCallOfABatchStartsNoExpiredItem(t *testing.T) {
	server := &modelServer{inputs: `{"name": "x", "datatype": "INT64", "shape": [-1, -1]}`}
	results, err := server.start(t).HandleBatch(t.Context(), []stage.Item{
		{Payload: []byte("[1]"), IsFirstStage: true},
		{Payload: []byte("[1,2]"), IsFirstStage: true, ExpiresAt: time.Now()},
		{Payload: []byte("[1,2,3]"), IsFirstStage: true, ExpiresAt: time.Now().Add(time.Hour)},
	})
	require.NoError(t, err)
	require.ErrorIs(t, results[1].Err, stage.ErrNotStarted)
	require.NoError(t, results[2].Err)
	require.Len(t, server.requests, 2)
}
