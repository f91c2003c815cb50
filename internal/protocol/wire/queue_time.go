package wire

// SumQueueMicroseconds returns the part of SumStageMicroseconds that a request waited in queues.
func SumQueueMicroseconds(packed []uint32) (sum int64) {
	for ; len(packed) >= timingFieldCount; packed = packed[timingFieldCount:] {
		sum += int64(packed[1])
	}
	return sum
}
