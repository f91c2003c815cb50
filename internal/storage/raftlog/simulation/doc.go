// Package simulation tests the real replica, WAL, snapshot and ledger code on a
// virtual clock, a faulty network and disks that drop unsynced writes. A seed
// determines the cell's size, its limits, the mix of faults and every delay.
//
//	go test ./internal/storage/raftlog/simulation -run TestRandomFaults -seeds 10000
//	go test ./internal/storage/raftlog/simulation -run TestRandomFaults -first-seed 7 -seeds 1 -trace-events
//
// A run injects faults, then heals everything and must converge. It stays
// within what the cell tolerates: any number of crashes and absences, and old or
// empty disks on a minority of the members. Half of the runs must also serve with a
// minority lost for good.
package simulation
