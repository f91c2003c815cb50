package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

func newKeyedCell(reservedRate float64) *testCell {
	chain := newTestChain(reservedRate)
	chain.Stages[0].BatchBy = []string{"language"}
	return newTestCell(chain, testWorkers)
}

func newKeyedRequest(value int) Request {
	return Request{SizeBytes: 1000, Remaining: 5 * time.Second, Options: []*pb.Option{{Name: "language", Value: strconv.Itoa(value)}}}
}

func TestRequestsThatCannotShareABatchAreChargedWholeSetups(t *testing.T) {
	for _, reservedRate := range []float64{0, 1000} {
		for valueCount, work := range map[int]time.Duration{4: testWork, 1e6: testSetup + testItemCost} {
			c := newKeyedCell(reservedRate)
			c.work = work
			for index := range 8000 {
				c.submit(index%2, newKeyedRequest(index%valueCount))
				if index%2000 == 1999 { // the later requests meet the reported queue
					c.run(200*time.Millisecond, nil)
				}
			}
			c.run(time.Minute, nil)
			c.expectGoodput(t, 0.7*5*testWorkers/work.Seconds())
		}
	}
}

func TestRequestWhoseKeyTheReservationDoesNotCoverIsAdmittedAsSurplus(t *testing.T) {
	c := newKeyedCell(1000)
	for value := range quota.MaxReservedKeys + 1 {
		kind, refusal := c.gates[0].Admit(c.now, newKeyedRequest(value))
		require.Empty(t, refusal.Code)
		require.Equal(t, value == quota.MaxReservedKeys, kind == wire.AdmissionKind_ADMISSION_KIND_SURPLUS, "value %d", value)
	}
}
