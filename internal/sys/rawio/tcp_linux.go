package rawio

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (connection *rawConnection) readTCPInfo() (*unix.TCPInfo, error) {
	var call struct {
		info      unix.TCPInfo
		sizeBytes uint32
		errno     syscall.Errno
	}
	call.sizeBytes = unix.SizeofTCPInfo
	err := connection.raw.Control(func(descriptor uintptr) {
		_, _, call.errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&call.info)), uintptr(unsafe.Pointer(&call.sizeBytes)), 0)
	})
	if call.errno != 0 {
		return nil, call.errno
	}
	return &call.info, err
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
