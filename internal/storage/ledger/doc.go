// Package ledger is the replicated state machine of a cell: the chain, the
// unfinished requests, the queues of background requests, the retained outcomes and the feeds.
//
// Work is divided by what it may delay. Apply only reports an entry and queues
// it. The writer goroutine decodes it, updates the in-memory state, and writes
// outcomes to a recordstore.Store and effects to Pebble. The persister goroutine
// makes a copy of that state durable every few seconds and deletes what has
// expired. The merger goroutine maintains the record store's index, and the
// scrubber goroutine verifies its files.
//
// Invariants:
//
//   - Every answer is a function of the applied entries. Expiry compares log
//     clocks and never reads the machine's clock.
//   - Neither store has a write-ahead log, because the Raft log is one.
//   - The state file is replaced only after both stores have synced every write
//     up to the file's index, which DurablePosition reports.
//   - After a crash, the record store returns to the state file's manifest.
//     Pebble may be ahead of it. Replay then writes only what Pebble lacks, and
//     until then, feed reads ignore the later values. A read of the queues rolls them back instead.
//   - Only data that the state file or an expiry marker already counts as expired
//     is deleted, so no restart can need it.
//   - After a storage error every call that needs a store fails.
//
// The files of a store are:
//
//	STATE      the log position and clock, the chain, the cost model, unfinished requests, sinks, and the record store's manifest
//	records-N  outcomes in the order of completion, without payload or key
//	index-N    the positions of outcomes, sorted by the digest of stream and key
//	EXPIRED-*  empty; the name says which record files were deleted while no new STATE fitted
//	others     Pebble's: the feeds, the kept failures, the queues of background requests and the per-second statistics
//
// keys.go describes Pebble's keys, statefile.go the state file and directory.go
// the directory.
package ledger
