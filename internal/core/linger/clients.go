package linger

import "time"

// MaxClientInterval is the longest result of ComputeClientInterval.
const MaxClientInterval = maxInterval

const latencyDivisor, clientTimeLeftDivisor = 56, 8

// ComputeClientInterval returns the interval of a call or an outcome on a link between a client and a gateway:
//
//	min(latency / 56, |time left| / 8, 4 ms)
//
// The latency is that of the whole request. Each direction thus adds under 2% to it, also if the deadline is
// far longer and the client awaits each result. See journal/gateway-choice.md.
func ComputeClientInterval(latency, timeLeft time.Duration) time.Duration {
	return min(max(latency, 0)/latencyDivisor, timeLeft.Abs()/clientTimeLeftDivisor, MaxClientInterval)
}
