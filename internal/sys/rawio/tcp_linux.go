package rawio

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func (connection *rawConnection) readTCPInfo() (info *unix.TCPInfo, err error) {
	controlError := connection.raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, cmp.Or(controlError, err)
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
	}, true
}
