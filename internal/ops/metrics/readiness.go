package metrics

import (
	"fmt"
	"net/http"
	"sync/atomic"
)

// ReadinessCheck returns whether a node does its job, and one word for its state.
// Anyone who reaches the listener can read that word, so it comes from a fixed set.
type ReadinessCheck func() (state string, isReady bool)

// ServeHTTP answers /readyz.
func (check ReadinessCheck) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	state, isReady := check()
	if !isReady {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(response, state)
}

// ServeHealth answers /healthz.
func ServeHealth(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "alive") }

// Readiness lets the listener answer before the node exists, since a log node
// can take long to open its data. The zero value reports "starting".
type Readiness struct {
	check atomic.Pointer[ReadinessCheck]
}

// SetCheck is safe for concurrent use.
func (readiness *Readiness) SetCheck(check ReadinessCheck) { readiness.check.Store(&check) }

func (readiness *Readiness) runCheck() (state string, isReady bool) {
	if check := readiness.check.Load(); check != nil {
		return (*check)()
	}
	return "starting", false
}
