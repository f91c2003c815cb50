package wire

import "time"

// FromMicroseconds converts a message's field whose name ends in Us.
func FromMicroseconds(count int64) time.Duration { return time.Duration(count) * time.Microsecond }
