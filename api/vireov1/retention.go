package vireov1

import "time"

const (
	// MinRetention is the shortest retention of a stream. It leaves a resend the time to reach the leader.
	MinRetention = time.Second
	// MinUndatedRetention is the shortest retention at which a submission needs no send time.
	// It is far above a gateway's timeouts, so only a proxy can hold an attempt for half of it.
	MinUndatedRetention = 24 * time.Hour
)
