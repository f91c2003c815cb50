package httpstage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

func TestInferenceCallsAreSplitOnlyByMappedOptions(t *testing.T) {
	server := &modelServer{}
	handler := startReadyHandler(t, config.Service{
		HandlerURL: modelPath + "/infer", Protocol: config.ProtocolInference, Send: config.SendPayload,
		ModelMetadata: `{"parameters": {"lang": "eng", "beam": 2}}`, OptionParameters: map[string]string{"language": "lang"},
	}, server)
	results, err := handler.HandleBatch(t.Context(), []stage.Item{
		{Payload: []byte("a"), Options: map[string]string{"language": "日本", "beam": "9"}},
		{Payload: []byte("b")},
		{Payload: []byte("c"), Options: map[string]string{"language": "日本"}},
	})
	require.NoError(t, err)
	require.Equal(t, []stage.Result{{Output: []byte("a")}, {Output: []byte("b")}, {Output: []byte("c")}}, results)
	require.Equal(t, []string{
		`{"inputs":[{"name":"input","datatype":"BYTES","shape":[2],"data":["a","c"]}],"parameters":{"beam":2,"lang":"日本"}}`,
		`{"inputs":[{"name":"input","datatype":"BYTES","shape":[1],"data":["b"]}],"parameters":{"beam":2,"lang":"eng"}}`,
	}, server.requests)
}
