package webhook

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

var errDeadlinePassed = errors.New("the deadline passed before the body was sent")

// sendBeforeDeadline fails with errDeadlinePassed instead of sending any part of request after dueAt. client must use HTTP/1.1.
func sendBeforeDeadline(client *http.Client, request *http.Request, dueAt time.Time) (*http.Response, error) {
	var socket atomic.Pointer[net.TCPConn]
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { socket.Store(findSocket(info.Conn)) },
	}))
	request.Body, request.GetBody = deadlineReader{request.Body, dueAt}, nil
	var isReset atomic.Bool
	timer := time.AfterFunc(time.Until(dueAt), func() {
		if current := socket.Load(); current != nil && rawio.CountUnsentBytes(current) > 0 {
			isReset.Store(true)
			_ = current.SetLinger(0) // discards the send buffer
			_ = current.Close()
		}
	})
	defer timer.Stop()
	response, err := client.Do(request)
	if err != nil && isReset.Load() {
		return nil, errDeadlinePassed
	}
	return response, err
}

func findSocket(connection net.Conn) *net.TCPConn {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return findSocket(encrypted.NetConn())
	}
	socket, _ := connection.(*net.TCPConn)
	return socket
}

// deadlineReader aborts a request that says it is on time, if connecting or a pause took it past dueAt.
type deadlineReader struct {
	io.ReadCloser
	dueAt time.Time
}

func (r deadlineReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 && time.Now().After(r.dueAt) {
		return 0, errDeadlinePassed
	}
	return count, err
}
