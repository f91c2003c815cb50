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

// maxAckDelay exceeds the usual delay of an acknowledgement, and is below TCP's least retransmission timeout of 200 ms.
const maxAckDelay = 150 * time.Millisecond

var errDeadlinePassed = errors.New("the deadline passed before the body was sent")

// sendBeforeDeadline fails with errDeadlinePassed instead of sending any part of request after dueAt. client must use HTTP/1.1.
func sendBeforeDeadline(client *http.Client, request *http.Request, dueAt time.Time) (*http.Response, error) {
	var socket atomic.Pointer[net.TCPConn]
	var writtenAt atomic.Pointer[time.Time]
	writtenAt.Store(&dueAt)
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		// Until the response begins, any Close discards the send buffer, which the kernel would otherwise keep retransmitting.
		GotConn: func(info httptrace.GotConnInfo) {
			current := findSocket(info.Conn)
			setLinger(current, 0)
			socket.Store(current)
		},
		WroteRequest:         func(httptrace.WroteRequestInfo) { writtenAt.Store(new(time.Now())) },
		GotFirstResponseByte: func() { setLinger(socket.Load(), -1) },
	}))
	request.Body, request.GetBody = deadlineReader{request.Body, dueAt}, nil
	var isReset atomic.Bool
	finished := make(chan struct{})
	defer close(finished)
	timer := time.AfterFunc(time.Until(dueAt), func() {
		if current := socket.Load(); current != nil && !waitForDelivery(current, *writtenAt.Load(), finished) {
			isReset.Store(true)
			setLinger(current, 0)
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

// waitForDelivery returns false if socket has unsent data, or once the acknowledgement of the data from writtenAt is overdue.
func waitForDelivery(socket *net.TCPConn, writtenAt time.Time, finished <-chan struct{}) bool {
	if rawio.CountUnsentBytes(socket) > 0 {
		return false
	}
	_, roundTrip := rawio.ReadAckState(socket)
	time.Sleep(time.Until(writtenAt.Add(roundTrip + maxAckDelay)))
	hasUnackedData, _ := rawio.ReadAckState(socket)
	select {
	case <-finished: // the data may be that of the connection's next request
		return true
	default:
		return !hasUnackedData
	}
}

func setLinger(socket *net.TCPConn, seconds int) {
	if socket != nil {
		_ = socket.SetLinger(seconds) // fails only if socket is closed
	}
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
