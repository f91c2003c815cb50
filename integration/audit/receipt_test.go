package audit

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// maxPreemptedVerdicts is how many deliveries of a run may pass their deadline between the verdict and the
// receipt. No gateway or SDK can see a preemption in those microseconds, and each one affects one delivery.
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

// getRoundTrip returns the time from the request's last write until the response arrived.
// Call it before the body is read, which frees the connection.
func (c *timedConnection) getRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writtenAt.IsZero() {
		return 0
	}
	return max(c.arrivedAt.Sub(c.writtenAt), 0)
}

// checkReceipts compares the flag of each delivery with the time at which its client had it.
func (a *auditor) checkReceipts() {
	var unflagged []string
	for _, current := range a.attempts {
		elapsed := current.roundTrip
		if current.isSDK {
			elapsed = current.receivedAt - current.sentAt
		} else if current.isMarked {
			elapsed += current.elapsed
		}
		if current.isOutcome() && !current.Late && elapsed > getDeadline(current.stream) {
			unflagged = append(unflagged, fmt.Sprintf("after %v: %+v", elapsed, current))
		}
	}
	if len(unflagged) > maxPreemptedVerdicts && !a.hasOlderBuild {
		a.report(ruleLateReceipt, "%d deliveries arrived after their deadline and are on time:\n%s", len(unflagged), strings.Join(unflagged[:maxPreemptedVerdicts+1], "\n"))
	}
}
