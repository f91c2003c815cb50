// Package scheduler decides which requests run together, on which worker and
// when. docs/scheduling.md describes the behaviour.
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
//
// # Budgets
//
// The deadline policy divides a request's slack anew at every stage, at the least expected cost in missed deadlines:
//
//	slack      = deadline - now - sum over the remaining stages of (setup + own item cost + least delay)
//	batch cost = setup + BatchOverhead + half of the round trip to a worker + mean stall
//
//	cost(stage, slack) = min over item time x of
//	    price * (batch cost / work of one request) * item cost / (item cost + x)
//	    + mean over delays of cost(next stage, slack - x - delay)
//	cost(end, slack)   = 1 if slack < 0, otherwise 0
//
// The Planner solves this backwards along each route, into one table per stage, so a decision is one lookup. Most of the reserve stays to
// the end, because a later stage can make up for a delay with a smaller batch. The price of a stage is the number of missed deadlines
// that the work of one request is worth; deadline_load.go has its parameters and adjustments:
//
//	utilization = max((demand + 0.2 * sqrt(demand)) / workers, platform load)
//	backlog     = (queued work / workers + 0.2 s * max(utilization - 0.98, 0)) / mean slack
//	pressure    = backlog - 2 * max(1 - utilization, 0)
//	price       = 0.06 * exp(10 * (pressure of the stage + pressure of the chain) / 2), from 0.003 to 3
//
// # Batches
//
// For each free worker:
//  1. Requests that would be late even if they ran alone move to the late queue.
//  2. A candidate is filled from the most urgent request, for as long as all its members allow.
//  3. It is sent if the sum of need * (1 + 4 * wait / item time) reaches 0.9, where a request's need is its share of a batch of its
//     equals, or if its first request cannot wait for four further workers. Otherwise step 2 is repeated from the next less urgent group.
//  4. If no candidate is ready, an idle worker takes the most urgent one anyway, but at least 1 ms after the previous batch.
//  5. Where padding would exceed a sixth of the setup, the batch is rebuilt from documents of similar size.
//
// A batch is sent one round trip before the running one ends, if that end is predictable.
//
// The policy "deadline:NAME=0" turns one mechanism off, to measure it; see Tuning.
package scheduler
