package clustertest

import (
	"net/http"

	"github.com/vmihailenco/msgpack/v5"
)

// ServeBatch answers a call of the batch protocol in MessagePack, with the result of handleItem for each item. The fields
// of Item need "json" tags. JSON would take about 1 s of CPU for each MB under the race detector.
func ServeBatch[Item any](response http.ResponseWriter, request *http.Request, handleItem func(Item) map[string]any) {
	response.Header().Set("Accept-Post", "application/msgpack")
	var batch struct {
		Items []Item `json:"items"`
	}
	decoder := msgpack.NewDecoder(request.Body)
	decoder.SetCustomStructTag("json")
	if decoder.Decode(&batch) != nil {
		return // a readiness probe has no body
	}
	var results []map[string]any
	for _, item := range batch.Items {
		results = append(results, handleItem(item))
	}
	_ = msgpack.NewEncoder(response).Encode(map[string]any{"results": results}) // the worker may have left
}
