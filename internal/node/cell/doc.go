// Package cell is the log-node process. It joins the replicated log, the ledger and
// a dispatch.Leader, serves gateways and dispatchers, and hosts a dispatcher itself.
//
// Every member applies the log to its ledger. The member that leads the Raft
// group also runs a leader, which lives for exactly one term: it is built from
// the ledger's unfinished requests and is discarded whole when the term ends, so
// no decision of an old term needs to be undone.
//
// A leader has one event loop. Decoding, encoding, store lookups and disk writes run
// on other goroutines.
//
// Invariants, besides those of package dispatch:
//   - A client hears of an accept or an outcome only after its record commits.
//   - A key is accepted only if it is in neither the leader's index nor the
//     store, and it leaves the index only after the store holds it.
//   - Once a leader knows that an added cell has taken a slot, it accepts no new key in it.
package cell
