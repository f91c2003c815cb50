// Package recordstore maps random digests to immutable values that expire.
//
// A general LSM tree rewrites values as it compacts and needs a tombstone for
// each expiry; journal/outcome-store.md measures that. Here a value is written
// once, to a segment file, and expires with the whole file. An index of 16 bytes
// per record finds it: a hash table for the newest records, and sorted runs,
// merged by size, for the rest. Each run has a Bloom filter in memory, so the
// usual lookup, that of a new digest, reads no file.
//
// Records are partitioned into classes whose retentions differ by less than a
// factor of two, so that a long retention does not keep other records on disk.
//
// Invariants:
//
//   - The caller adds a digest again only with a later expiry. The new record then hides the earlier one.
//   - The store has no log. Its durable state is a manifest, which the caller
//     stores. Open discards everything that the manifest does not list.
//   - A listed byte never changes, and a file is deleted only after a manifest
//     without it is durable.
//   - File numbers never recur, and a class's segments expire in the order of
//     their numbers, so an index entry before the first segment is dead.
//   - Every byte that a lookup relies on is covered by a checksum.
//
// segment.go and run.go describe the file formats.
package recordstore
