package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestSessionEndsIfAnotherReachesMoreCellsWhileOneCellIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		leaderlessCellCount uint32
		isSilent            bool
		expectedError       error
	}{
		"cut off":    {2, false, errNoLeader},
		"silent":     {1, true, errSilent},
		"same cells": {1, false, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newClientWithSessions("current", "other")
				c.layout.Store(&pb.ClusterLayout{CellCount: 2})
				current, other := c.gateways[0].session.Load(), c.gateways[1].session.Load()
				for s, cellCount := range map[*session]uint32{current: test.leaderlessCellCount, other: 1} {
					s.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER))
					s.leaderlessCellCount.Store(cellCount)
				}
				c.resends, current.conn = newResendQueue(0), &countedConn{}
				current.isPublished.Store(true)
				ctx, cancel := context.WithTimeout(t.Context(), maxFailoverTicks*pingInterval)
				defer cancel()
				go func() {
					for ; !test.isSilent && ctx.Err() == nil; time.Sleep(pingInterval / 2) {
						current.silentTicks.Store(0)
					}
				}()
				require.ErrorIs(t, current.monitorGateway(ctx), test.expectedError)
				cancel()
				time.Sleep(pingInterval)
			})
		})
	}
}
