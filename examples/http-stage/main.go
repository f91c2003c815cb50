// Command http-stage is a service that speaks the batch protocol of docs/stages.md
// without any Vireo package. It converts each payload to upper case.
package main

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

type item struct {
	Payload []byte `json:"payload"`
}

type result struct {
	Output []byte `json:"output"`
}

type service struct {
	token    []byte
	itemTime time.Duration
}

func (s service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Vireo-Handler-Token")), s.token) != 1 {
		http.Error(writer, "Vireo-Handler-Token is missing or wrong", http.StatusUnauthorized)
		return
	}
	if request.Method == http.MethodGet {
		return // the worker's readiness check
	}
	var batch struct {
		Items []item `json:"items"`
	}
	if err := json.NewDecoder(request.Body).Decode(&batch); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	results := make([]result, len(batch.Items))
	for index, item := range batch.Items {
		time.Sleep(s.itemTime)
		results[index].Output = bytes.ToUpper(item.Payload)
	}
	writer.Header().Set("Content-Type", "application/json")
	if err := json.NewEncoder(writer).Encode(map[string][]result{"results": results}); err != nil {
		log.Printf("write the results: %v", err)
	}
}

func main() {
	itemTime := flag.Duration("item-time", 0, "wait this long for each item, to try out scaling")
	flag.Parse()
	token, err := os.ReadFile(os.Getenv("VIREO_HANDLER_TOKEN_FILE"))
	if token = bytes.TrimSpace(token); len(token) == 0 {
		log.Fatalf("VIREO_HANDLER_TOKEN_FILE must name a file with a token: %v", err)
	}
	server := &http.Server{Addr: net.JoinHostPort("127.0.0.1", os.Getenv("PORT")), Handler: service{token, *itemTime}, ReadHeaderTimeout: 5 * time.Second}
	log.Fatal(server.ListenAndServe())
}
