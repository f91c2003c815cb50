// Package audit checks the promises of docs/guarantees.md from outside a cluster.
//
// The test process is every client, every stage's HTTP service and every outside
// system, so one monotonic clock orders all that it records. It shares no logic
// with internal/bench/checker, internal/bench/simstage or the stage SDK, and most of its
// clients speak plain HTTP.
//
// A rule reports only what the record proves, and allows for the stalls that it cannot
// show, so that a slow machine causes no violation. For a longer run:
//
//	go test ./integration/audit -run TestPromisesHold -v -timeout 1h -seeds 1,2,3 -rounds 5 -rate 1000 -cells 2
package audit
