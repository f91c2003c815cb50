package admission

import (
	"fmt"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/scheduler"
)

// BenchmarkGate reports a gateway's time per request at 30,000 requests/s, with its part of the exchange.
func BenchmarkGate(b *testing.B) {
	for _, cellCount := range []int{1, 4} {
		b.Run(fmt.Sprint("cells-", cellCount), func(b *testing.B) {
			chain, state := newTestChain(make([]float64, 40)...), State{PoolCellCount: cellCount}
			for index, stream := range chain.Streams {
				stream.DeadlineUs, stream.ReservedRate = 150_000*int64(1+index%10), 1000
			}
			chain.Stages = nil
			var costs []*predictor.StageSnapshot
			for range 6 {
				chain.Stages = append(chain.Stages, &pb.Stage{MaxBatch: 8})
				costs = append(costs, trainModel().Stage(0))
				state.Load.Stages = append(state.Load.Stages, scheduler.StageLoad{Workers: 10_000})
			}
			state.Model = predictor.NewSnapshot(costs...)
			set, gates, controllers := new(GateSet), make([]*Gate, cellCount), make([]*Controller, cellCount)
			for cell := range gates {
				gates[cell], controllers[cell] = set.NewGate(cell), NewController(chain, cellCount)
				gates[cell].Reset(chain)
			}
			for index := range b.N {
				now := time.Second + time.Duration(index)*DemandInterval/600
				for cell := 0; index%600 == 0 && cell < cellCount; cell++ {
					if gates[cell].IsDemandDue(now) {
						demand := gates[cell].NextDemand(now)
						b.StopTimer()
						grant := controllers[cell].Grant(now, 0, demand, state)
						b.StartTimer()
						gates[cell].Install(now, grant)
					}
				}
				_, refusal := gates[index/40%cellCount].Admit(now, Request{Stream: index % 40, SizeBytes: 1000, Remaining: time.Second})
				if refusal.Code != "" {
					b.Fatal(refusal)
				}
			}
		})
	}
}
