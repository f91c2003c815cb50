// Sends calls that time out, and 3.5 s later new submissions, with Go's default HTTP client.
// It prints the duration and the body of each submission. The argument is the number of calls that time out.
package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

func sendCall(method, path string, timeout time.Duration) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, os.Getenv("VIREO_URL")+path, strings.NewReader("document"))
	request.Header.Set("Authorization", "Bearer "+os.Getenv("VIREO_TOKEN"))
	if response, err := http.DefaultClient.Do(request); err == nil {
		body, _ := io.ReadAll(response.Body)
		fmt.Printf("%.2f %s", time.Since(startedAt).Seconds(), body)
	}
}

func main() {
	var calls sync.WaitGroup
	callCount, _ := strconv.Atoi(os.Args[1])
	for range callCount {
		calls.Go(func() { sendCall("GET", "/v1/streams/s/requests/absent", time.Second) })
	}
	time.Sleep(3500 * time.Millisecond)
	for range 8 {
		calls.Go(func() { sendCall("POST", "/v1/streams/s/requests", time.Minute) })
	}
	time.Sleep(100 * time.Millisecond)
	fmt.Println("sent")
	calls.Wait()
}
