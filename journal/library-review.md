# Reading the code against its libraries

A model that had not written the code read it against the documentation and source of its dependencies, and reread every
warning and safety option. No person has repeated this review. Each fix has a test.

## Faults

| area | fault | fix |
| --- | --- | --- |
| vtprotobuf | Aliased slices keep the frame's capacity, so `append(item.Payload, ...)` in a handler overwrote later items | Capacity clipped (1a647b3) |
| protobuf | Unknown fields, 3 MiB in the test, bypassed the payload limit and were logged | Dropped at the gateway (7be8b59) |
| net/http | `ServeMux` redirected a GET of the key `s3://a` to another key | Status 400 (7be8b59) |
| Go client | `Submit` could send the caller's buffer after it had returned on a cancelled context | Copied if still queued (f64fa7b, dbce485) |
| pgx | `sslmode=prefer` fell back to plaintext for remote hosts; the encoding was unchecked; connections to a demoted server stayed pooled | No fallback, UTF-8 required, pool reset (080f782) |
| listeners | The index service, metrics, pprof and the Python handler took no credential | Token files (f44e76e) |
| record store | Corruption in an old segment was found only by a read | An hourly scrub at 32 MiB/s (5ffc29b) |
| `completed_late` | It missed a pause of the leader, and a whole-cell outage that another failover followed | Both counted (0342690) |
| gRPC | A first `Send` that races with the handler's return emits data without headers. The client never reads it, and the status waits behind it: the stream hung in 9 of 609 test runs on two busy cores | Headers are sent first; 0 of 640 (6c5c41b) |
| TCP | A snapshot's sender read its link only between rounds. 13,377 keepalives, about 3.7 hours of them, filled the socket, and the receiver gave up | The sender always reads (f06477b) |
| asyncio | On Python 3.11 a future cannot carry `StopIteration`, so a handler that raised it hung its batch | Treated like any exception (9cdb4fd) |
| Python strings | A lone surrogate in one error message left the whole batch in doubt, and a closed `Client` resent for a minute | Only that item fails; `RuntimeError` (9cdb4fd) |
| cost model | A batch with an item in doubt had a run time of 0, which the leader learned as 1 ns | Not a sample (584afbd) |

Two tests pin behaviour that was already correct: a planned handover refuses nothing, and Raft copies a proposal. The leader reuses
its proposal buffer, and the library neither documents that copy nor intends to keep it.

## Checked and found correct

- Raft 3.7.0: the order of asynchronous storage writes, merged acknowledgements, read index contexts, the fallback after
  `ErrCompacted`, stepping down on removal, size limits. Also the recycling of log segments.
- Pebble 2.1.7: flushes without a write-ahead log, checkpoints, background errors, ownership of values.
- The record store's lookups against concurrent removal.
- gRPC's message limits, message reuse and `io.EOF`; net/http's retries and write deadlines; TLS role checks; urllib3's and aiohttp's retries.
- The changes to replication, storage, the cell and the transport from 52fbae6 to 044022b, for ordering, durability and aliasing.
- A second reading, of every line of the Raft log, the ledger, the record store, the predictor, the simulator and the Python package,
  and of the code changed from 52fbae6 to 0e1ae36: `ForgetLeader` and the lease; torn writes against corruption in the log; Pebble's flush before the
  state file, and its range deletions; the record store's manifest, merges and mappings; the request index's eviction against lookups;
  the order of intents and checkpoints; the gateway's rules for resends and refusals; header encoding in Python; the predictor's limits.
- About 50 malformed variants each of a configuration and a workload file. The only silent misreading was a workload's `null` number, read as 0.

## Fixed later

- The Go client accepted an explicit `http://` address for a remote host: [K21](bugs/K21-go-sdk-sends-plaintext-token.md).
- Pebble's files were not scrubbed: [K20](bugs/K20-feeds-not-scrubbed.md).
