package rawio

import "time"

// Arrival bounds the time at which the first byte of a read reached this machine.
type Arrival struct {
	Earliest, Latest time.Time
}

// TCPState is the kernel's view of one connection.
type TCPState struct {
	// AckedBytes counts the bytes that the peer has acknowledged since the connection was accepted.
	AckedBytes int64
	// UnsentBytes wait for the peer's window or the congestion window.
	UnsentBytes         int
	UnackedSegmentCount int
	// ReceivedSegmentCount counts the segments with data.
	ReceivedSegmentCount uint32
	// TotalSegmentCount counts all segments in both directions, and wraps around.
	TotalSegmentCount uint32
	// ReceivedBytes counts the bytes that have arrived in order, read or not, and 1 for a FIN.
	ReceivedBytes int64
	// RoundTrip is the smoothed estimate.
	RoundTrip time.Duration
	// IsEstablished is false once either side has closed its half, and IsClosed means that nothing more is sent.
	IsEstablished, IsClosed bool
}
