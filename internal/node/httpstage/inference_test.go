package httpstage

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

const modelPath = "/v2/models/m/versions/2"

// modelServer has the three endpoints of one model.
type modelServer struct {
	readiness, inputs string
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
		_, _ = io.WriteString(response, `{"name": "m", "platform": "", "inputs": [`+s.inputs+`], "outputs": []}`)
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
	return startReadyHandler(t, config.Service{HandlerURL: modelPath + "/infer", Protocol: config.ProtocolInference, Send: config.SendPayload}, s)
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
		`failed: the payload is not a JSON value for the model's input "x": text follows the first JSON value`,
	}, describeResults(t, numeric.start(t), "[1,2,3]", "[1,2]", "[1,[2]]", `[1,"2"]`, "[1,2] [3,4]"))
	require.Equal(t, []string{`failed: the payload is not UTF-8, which the model's input "input" requires in JSON`, "a"},
		describeResults(t, new(modelServer).start(t), "\xff", "a"))
}

func TestResponseIsSplitByRowOrLeftInDoubt(t *testing.T) {
	server := new(modelServer)
	handler := server.start(t)
	for outputs, expected := range map[string]string{
		`{"name": "y", "datatype": "FP32", "shape": [2, 2], "data": [[1, 2], [3, 4]]}`:      "[3,4]",
		`{"name": "y", "datatype": "BYTES", "shape": [2, 2], "data": ["a", "b", "c", "d"]}`: `["c","d"]`,
		`{"name": "y", "datatype": "FP32", "shape": [1, 2], "data": [1, 2]}`:                `in doubt: invalid response: output "y" has shape [1 2], expected a first dimension of 2`,
		`{"name": "y", "datatype": "FP32", "shape": [2, 2], "data": [1, 2, 3]}`:             `in doubt: invalid response: output "y" has 3 elements, which do not fill its shape [2 2]`,
		`{"name": "y", "datatype": "FP32", "shape": [2, 9999999999, 0], "data": []}`:        `in doubt: invalid response: output "y" has 0 elements, which do not fill its shape [2 9999999999 0]`,
		``: "in doubt: invalid response: it has no outputs",
	} {
		server.response = `{"model_name": "m", "outputs": [` + outputs + `]}`
		require.Equal(t, expected, describeResults(t, handler, "a", "b")[1])
	}
}

func TestServersErrorReachesOnlyAnItemThatWasAlone(t *testing.T) {
	handler := (&modelServer{status: http.StatusBadRequest, response: `{"error": "cannot parse a"}`}).start(t)
	require.Equal(t, "in doubt: status 400, expected 200", describeResults(t, handler, "a", "b")[1])
	require.Equal(t, []string{"in doubt: status 400: cannot parse a"}, describeResults(t, handler, "a"))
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
		if protocol.decodeResponse(&response{status: http.StatusOK, body: body}, listPointers(results)) == nil && results[0].Output == nil {
			t.Error("the result has no output")
		}
	})
}
