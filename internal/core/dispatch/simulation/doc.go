// Package simulation tests the whole dispatch protocol: the real Leader, Dispatcher and
// replica.Session on a virtual clock, a faulty network and a modelled log. A seed
// determines the chain, the cluster, the faults and every delay.
//
//	go test ./internal/core/dispatch/simulation -run TestRandomFaults -seeds 10000 -v
//	go test ./internal/core/dispatch/simulation -run TestRandomFaults -first-seed 7 -seeds 1 -trace-events
//	go test ./internal/core/dispatch/simulation -max-slots 8
//
// A run has no faults, only planned changes, or faults of every kind. The fewer it has,
// the more its checks demand. While a minority of the nodes is cut off, the others must go on
// finishing requests. Every run then heals, and must finish every request, settle its
// placement and release every item. TestStageChanges also adds, removes and reorders stages in each run.
package simulation
