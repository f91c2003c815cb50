package operations

import (
	"context"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// gatewaySilenceTimeout is how long a leader hears nothing from a gateway before that no longer counts for --safe-to-stop.
const gatewaySilenceTimeout = 500 * time.Millisecond

// stallProbe calls the leader through one gateway, and so sees a stall of either and a new term.
type stallProbe struct {
	mutex               sync.Mutex
	answeredAt, faultAt time.Time
	term                uint64
}

func (o *operator) startStallProbe(gatewayURL string) *stallProbe {
	configuration := o.NewClientConfig(o.AdminToken)
	configuration.Addresses = []string{gatewayURL}
	admin, err := client.Dial(o.t.Context(), configuration)
	require.NoError(o.t, err)
	probe := &stallProbe{}
	var loop sync.WaitGroup
	loop.Go(func() { probe.run(o.t.Context(), admin) })
	o.t.Cleanup(func() {
		loop.Wait()
		admin.Close()
	})
	return probe
}

func (p *stallProbe) run(ctx context.Context, admin *client.Client) {
	for ctx.Err() == nil {
		status, err := admin.Admin().GetStatus(ctx, &pb.GetStatusRequest{})
		p.mutex.Lock()
		if err != nil || status.Term != p.term || p.isStalledLocked() {
			p.faultAt = time.Now()
		}
		p.answeredAt, p.term = time.Now(), status.GetTerm()
		p.mutex.Unlock()
		time.Sleep(10 * time.Millisecond)
	}
}

func (p *stallProbe) isStalledLocked() bool {
	return time.Since(p.answeredAt) > gatewaySilenceTimeout/2
}

// hasFaultSince reports whether the gateway may have been silent since startedAt.
func (p *stallProbe) hasFaultSince(startedAt time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isStalledLocked() || p.faultAt.After(startedAt.Add(-gatewaySilenceTimeout))
}
