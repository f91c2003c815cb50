//go:build ignore

// Times the Go SDK as measure_clients.py times the Python clients:
//
//	VIREO_TOKEN=... go run measure_go_client.go URL STREAM
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/vireo/client"
	"example.com/vireo/internal/sys/goruntime"
)

const duration = 2 * time.Second

func main() {
	if len(os.Args) != 3 {
		log.Fatal("expected the arguments URL STREAM")
	}
	c, err := client.Dial(context.Background(), client.Config{Addresses: os.Args[1:2], Token: os.Getenv("VIREO_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	for _, sizeBytes := range []int{256, 4 << 10, 256 << 10} {
		request := client.Request{Stream: os.Args[2], Payload: make([]byte, sizeBytes)}
		_, _ = rand.Read(request.Payload)
		measureCallers(c, request, 1)
		measureCallers(c, request, 64)
	}
}

func measureCallers(c *client.Client, request client.Request, callerCount int) {
	var callers sync.WaitGroup
	latencies := make([][]time.Duration, callerCount)
	startTime, startCPUTime := time.Now(), goruntime.ReadCPUTime()
	for caller := range callerCount {
		callers.Go(func() {
			for time.Since(startTime) < duration {
				if answer, err := c.Submit(context.Background(), request); err == nil {
					latencies[caller] = append(latencies[caller], answer.Elapsed)
				}
			}
		})
	}
	callers.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	fmt.Printf("%2d callers %7d B  %6.0f requests/s  median %v  %v of CPU each\n", callerCount, len(request.Payload),
		float64(len(all))/time.Since(startTime).Seconds(), all[len(all)/2], (goruntime.ReadCPUTime()-startCPUTime)/time.Duration(len(all)))
}
