package audit

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/rawio"
)

// maxPreemptedVerdicts is how many deliveries of a run may pass their deadline between the verdict and the
// receipt, although their outcome was ready in time. No gateway or SDK can see a preemption in those
// microseconds, and each one affects one delivery.
const maxPreemptedVerdicts = 2

// timedConnection dates an exchange at the socket, where the delays of the test's goroutines do not count.
type timedConnection struct {
	net.Conn
	mutex sync.Mutex
	// writtenAt is when the last write returned, or zero during a write.
	writtenAt time.Time
	// arrivedAt is when the kernel received the data of the last read.
	arrivedAt time.Time
}

func dialTimedConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := rawio.Dial(ctx, network, address)
	return &timedConnection{Conn: connection}, err
}

func (c *timedConnection) setTime(field *time.Time, value time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*field = value
}

func (c *timedConnection) Write(data []byte) (int, error) {
	c.setTime(&c.writtenAt, time.Time{})
	count, err := c.Conn.Write(data)
	c.setTime(&c.writtenAt, time.Now())
	return count, err
}

func (c *timedConnection) Read(buffer []byte) (int, error) {
	count, arrivedAt, err := rawio.ReadTimed(c.Conn, buffer)
	if count > 0 {
		c.setTime(&c.arrivedAt, arrivedAt)
	}
	return count, err
}

// getRoundTrip returns the time of the request's last write, and the time from then until the response arrived.
// Call it before the body is read, which frees the connection.
func (c *timedConnection) getRoundTrip() (writtenAt time.Time, roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writtenAt.IsZero() {
		return time.Now(), 0
	}
	return c.writtenAt, max(c.arrivedAt.Sub(c.writtenAt), 0)
}

// checkReceipts compares the flag of each delivery with the time at which its client had it.
func (a *auditor) checkReceipts() {
	if a.hasOlderBuild {
		return
	}
	var preempted []string
	for _, current := range a.attempts {
		startedAt, elapsed := current.writtenAt, current.roundTrip
		if current.isSDK {
			startedAt, elapsed = current.sentAt, current.receivedAt-current.sentAt
		} else if current.isMarked {
			startedAt, elapsed = startedAt-current.elapsed, elapsed+current.elapsed
		}
		deadline := getDeadline(current.stream)
		if !current.isOutcome() || current.Late || elapsed <= deadline {
			continue
		}
		description := fmt.Sprintf("after %v: %+v", elapsed, current)
		// The verdict follows the last execution, so no preemption explains a delivery whose execution ended late.
		_, endedAt := a.getRequest(current.RequestID, current.keyName).getExecutionSpan()
		if endedAt > 0 && endedAt-startedAt > deadline {
			a.report(ruleLateReceipt, "a delivery is on time, but its execution ended %v after its start, and it arrived %s", endedAt-startedAt, description)
		}
		preempted = append(preempted, description)
	}
	if len(preempted) > maxPreemptedVerdicts {
		a.report(ruleLateReceipt, "%d deliveries arrived after their deadline and are on time:\n%s", len(preempted), strings.Join(preempted[:maxPreemptedVerdicts+1], "\n"))
	}
}

func TestOnlyADeliveryThatWasReadyInTimeCanHaveBeenPreempted(t *testing.T) {
	const writtenAt = time.Minute
	for waitTime, isViolation := range map[time.Duration]bool{urgentDeadline / 2: false, urgentDeadline: true} {
		delivery := attempt{keyName: keyName{streamUrgent, "k"}, writtenAt: writtenAt, roundTrip: 2 * urgentDeadline}
		delivery.response = response{Status: "succeeded", RequestID: "0-1-1", Result: []byte("result")}
		run := &execution{startedAt: writtenAt + waitTime, endedAt: writtenAt + waitTime + time.Millisecond, output: "result"}
		a := &auditor{
			record:     record{attempts: []attempt{delivery}},
			requests:   map[string]*request{delivery.RequestID: {keyName: delivery.keyName, outcome: &delivery, executions: []*execution{run}}},
			violations: map[string][]string{},
		}
		a.checkReceipts()
		require.Equal(t, isViolation, len(a.violations) > 0, "the request waited for %v before its first stage", waitTime)
	}
}
