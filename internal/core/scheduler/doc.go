// Package scheduler decides which requests run together, on which worker and
// when. docs/scheduling.md gives the rules.
//
// A Stage owns the queue, the workers and the cost model of one stage. A Planner
// divides slack among the stages. They share only immutable values: every
// ExchangeInterval each Stage publishes a Summary and receives a Plan.
//
// Both are pure state machines, without goroutines, clock, I/O or randomness, so
// the servers and the simulator run the same code. Neither is safe for concurrent
// use. `now` is a duration on the caller's monotonic clock, and no instant crosses
// from one instance to another.
//
// A Policy decides the order of a queue and the content of a batch. Workers,
// prefetch, retries, hedging and the cost model are common to all policies.
//
// Invariants:
//   - From Enqueue until its visit to the stage ends, a request is either in
//     exactly one queue or in at least one live batch.
//   - A visit ends exactly once: by an item that CompleteBatch leaves not
//     Superseded, by a Failure, or by Item.Omit, DeleteQueued or TakeQueued.
//   - A request is dispatched to an at_most_once stage a second time only after
//     ConfirmRevocation.
package scheduler
