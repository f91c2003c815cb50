package gateway

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

const (
	onTimeField, lateField = `,"late":false`, `,"late": true`
	documentEnd            = "}\n"
	// verdictTail ends the document of an outcome that takes several writes, so that its verdict covers the others.
	verdictTail = onTimeField + documentEnd
	// maxSingleWriteBytes leaves room for the header in the HTTP server's buffer of 4 KiB.
	maxSingleWriteBytes = 3 << 10
	// maxUnackedSegments is the most that a receiver leaves to a delayed acknowledgement.
	maxUnackedSegments = 2
)

// verdict decides the field "late" of one HTTP response.
type verdict struct {
	// The response is on time if it is written margin before dueAt.
	dueAt, margin time.Duration
	// metrics is nil unless the verdict is counted.
	metrics *streamMetrics
}

func (v *verdict) isLate(now time.Duration) bool { return now+v.margin > v.dueAt }

// judge is isLate for the one verdict that is sent.
func (v *verdict) judge(now time.Duration) (isLate bool) {
	if isLate = v.isLate(now); v.metrics != nil {
		v.metrics.recordVerdict(isLate)
	}
	return isLate
}

// cutVerdict returns what precedes verdictTail in an encoded document that has onTimeField. It moves only the fields before that one.
func cutVerdict(body []byte) []byte {
	before, _, _ := bytes.Cut(body, []byte(onTimeField))
	copy(body[len(onTimeField):], before)
	return body[len(onTimeField) : len(body)-len(documentEnd)]
}

// writeVerdictTail ends a response once its client has received the rest, or it is late. The kernel's send buffer can hold seconds of data.
func (g *Gateway) writeVerdictTail(response http.ResponseWriter, delivery delivery) {
	controller := http.NewResponseController(response)
	_ = controller.Flush() // an error recurs
	var ackedBytes int64
	var stallsAt time.Time
	delivery.connection.socket.waitForState(func(state rawio.TCPState) bool {
		if state.AckedBytes != ackedBytes || stallsAt.IsZero() {
			ackedBytes, stallsAt = state.AckedBytes, time.Now().Add(clientTimeout)
		} else if time.Now().After(stallsAt) {
			delivery.verdict.dueAt = 0
		}
		return state.UnsentBytes == 0 && state.UnackedSegmentCount <= maxUnackedSegments || delivery.verdict.isLate(g.getTime())
	})
	_ = controller.SetWriteDeadline(time.Time{}) // the wait may have outlasted congestedWriteTimeout
	delivery.connection.verdict = delivery.verdict
	_, _ = io.WriteString(response, verdictTail)
}
