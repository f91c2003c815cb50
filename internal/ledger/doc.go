// Package ledger is the replicated state machine of a cell: the chain, the
// unfinished requests, the retained outcomes and the effect feed.
//
// Work is divided by what it may delay. Apply only decodes an entry, reports it
// and queues it. The writer goroutine updates the in-memory state and writes
// outcomes and effects to Pebble. The persister goroutine makes a copy of that
// state durable every few seconds. The expirer goroutine reclaims disk space.
//
// Invariants:
//
//   - Every answer is a function of the applied entries. Expiry compares log
//     clocks and never reads the machine's clock.
//   - Pebble has no write-ahead log, because the Raft log is one. A crash leaves
//     it with a prefix of the batches written to it.
//   - The state file is replaced only after Pebble has flushed every write up
//     to the file's index, which DurablePosition reports.
//   - Pebble may be ahead of the state file. Replay then writes the same keys
//     and values again, and until it has, reads ignore them.
//   - Only data that the state file already counts as expired is deleted, so no
//     restart can need it.
//   - After a storage error every call that needs the store fails.
//
// keys.go describes the keys, statefile.go the state file and directory.go the
// directory.
package ledger
