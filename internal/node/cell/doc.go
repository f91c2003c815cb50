// Package cell is the log-node process. It joins the replicated log, the ledger,
// the scheduler and admission, and serves gateways and workers.
//
// Every member applies the log to its ledger. The member that leads the Raft
// group also runs a leader, which lives for exactly one term: it is built from
// the ledger's unfinished requests and is discarded whole when the term ends, so
// no decision of an old term needs to be undone.
//
// A leader has two event loops, which share no mutable state. The dispatcher's
// runs the scheduler and talks to workers; the leader's own keeps the log records
// and talks to gateways. Decoding, encoding, store lookups and disk writes run on
// other goroutines.
//
// Invariants:
//   - A client hears of an accept or an outcome only after its record commits.
//   - A key is accepted only if it is in neither the leader's index nor the
//     store, and it leaves the index only after the store holds it.
//   - A result of the previous term counts only for a request whose checkpoint is
//     at that result's stage.
//   - An idempotent stage runs only on an input that has committed.
//   - A batch of an at_most_once stage is sent only after its intent has
//     committed, and only by the leader that proposed the intent.
package cell
