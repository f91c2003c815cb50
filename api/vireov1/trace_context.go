package vireov1

import "strings"

// Limits on Request.Traceparent and Request.Tracestate, which LimitTraceContext applies.
const (
	MaxTraceparentBytes = 128
	MaxTracestateBytes  = 512
)

// LimitTraceContext returns what is propagated of a W3C trace context. An invalid traceparent
// is ignored, together with its tracestate. A long tracestate loses its last entries.
func LimitTraceContext(traceparent, tracestate string) (string, string) {
	isUnprintable := func(character rune) bool { return character < ' ' || character > '~' }
	isInvalid := strings.ContainsFunc(traceparent, isUnprintable) || strings.Contains(traceparent, " ")
	if traceparent == "" || len(traceparent) > MaxTraceparentBytes || isInvalid {
		return "", ""
	}
	if len(tracestate) > MaxTracestateBytes {
		tracestate = tracestate[:max(strings.LastIndexByte(tracestate[:MaxTracestateBytes+1], ','), 0)]
	}
	if strings.ContainsFunc(tracestate, isUnprintable) {
		return traceparent, ""
	}
	return traceparent, tracestate
}

// IsSampled reports whether traceparent has the flag "sampled". It does not validate the rest.
func IsSampled(traceparent string) bool {
	// The flag is the lowest bit of the last digit of version 00, which every later version starts with.
	const flagIndex = 54
	return len(traceparent) > flagIndex && strings.IndexByte("13579bdf", traceparent[flagIndex]) >= 0
}
