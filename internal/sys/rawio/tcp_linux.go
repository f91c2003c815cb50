package rawio

import (
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tcpInfoCall is pooled like systemCall, since a gateway makes one for each HTTP request.
type tcpInfoCall struct {
	info      unix.TCPInfo
	sizeBytes uint32
	errno     syscall.Errno
	control   func(descriptor uintptr)
}

var tcpInfoCalls = sync.Pool{New: func() any {
	call := &tcpInfoCall{}
	call.control = func(descriptor uintptr) {
		_, _, call.errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&call.info)), uintptr(unsafe.Pointer(&call.sizeBytes)), 0)
	}
	return call
}}

func (connection *rawConnection) readTCPInfo() (unix.TCPInfo, error) {
	call := tcpInfoCalls.Get().(*tcpInfoCall) // the pool holds one type
	defer tcpInfoCalls.Put(call)
	call.info, call.sizeBytes, call.errno = unix.TCPInfo{}, unix.SizeofTCPInfo, 0
	err := connection.raw.Control(call.control)
	if call.errno != 0 {
		err = call.errno
	}
	return call.info, err
}

// ReadTCPState needs an open connection from Wrap that has received data.
func ReadTCPState(connection net.Conn) (_ TCPState, isKnown bool) {
	socket, isRaw := connection.(*rawConnection)
	if !isRaw {
		return TCPState{}, false
	}
	info, err := socket.readTCPInfo()
	if err != nil || info.Data_segs_in == 0 { // a kernel that emulates Linux may leave the counters at 0
		return TCPState{}, false
	}
	return TCPState{
		AckedBytes: int64(info.Bytes_acked), UnsentBytes: int(info.Notsent_bytes), UnackedSegmentCount: int(info.Unacked),
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond, ReceivedBytes: int64(info.Bytes_received),
		ReceivedSegmentCount: info.Data_segs_in, IsEstablished: info.State == unix.BPF_TCP_ESTABLISHED, IsClosed: info.State == unix.BPF_TCP_CLOSE,
		TotalSegmentCount: info.Segs_in + info.Segs_out,
	}, true
}
