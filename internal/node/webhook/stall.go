package webhook

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

const progressChecksPerTimeout = 8

// countingReader counts the bytes that the transport has taken.
type countingReader struct {
	io.ReadCloser
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}

// limitStall returns a copy of request that is cancelled once no byte of its body has been sent for timeout, which
// so also limits the wait for the response. The caller must call stop after it has read the response.
func limitStall(request *http.Request, timeout time.Duration) (_ *http.Request, stop func()) {
	var socket atomic.Pointer[net.TCPConn]
	var readBytes atomic.Int64
	ctx, cancel := context.WithCancelCause(request.Context())
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { socket.Store(findSocket(info.Conn)) },
	}))
	request.Body = countingReader{request.Body, &readBytes}
	getBody := request.GetBody
	request.GetBody = func() (io.ReadCloser, error) {
		body, err := getBody()
		return countingReader{body, &readBytes}, err
	}
	go func() {
		var maxSentBytes int64
		for idleCount := 0; idleCount < progressChecksPerTimeout; idleCount++ {
			select {
			case <-ctx.Done():
				return
			case <-time.After(timeout / progressChecksPerTimeout):
			}
			// The send buffer holds megabytes, which a slow link drains long after the last write.
			sentBytes := readBytes.Load()
			if current := socket.Load(); current != nil {
				sentBytes -= int64(rawio.CountUnsentBytes(current))
			}
			if sentBytes > maxSentBytes {
				maxSentBytes, idleCount = sentBytes, -1
			}
		}
		cancel(fmt.Errorf("the receiver neither read nor answered for %v: %w", timeout, context.DeadlineExceeded))
	}()
	return request, func() { cancel(nil) }
}
