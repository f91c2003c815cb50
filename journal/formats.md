# Wire version 4 and disk format 3

**Problem.** The last bugs that lose data need new meanings in messages and log entries, and so do slots, partitions, zones, background requests and parts.
Under wire version 3 each such change needed a feature level and code for mixed versions. That code caused bugs of its own (OC3, WC4, RB4, DC2, HF10).

## Policy until the next release

- One full stop covers every change. All nodes and Go stages of a cluster come from one build, so fields are added with no feature level and no code for mixed versions.
- A stored field never changes its number or meaning, and its absence means what earlier releases did. Entries of 4fdd9d6, 05b570c and 6f4d295 apply as they did.
- Numbers 1 to 15 of a per-request message are for fields that most requests set.
- Feature levels remain for rolling upgrades after that release. Every build of wire version 4 supports the present ones.

## Keeping earlier releases out

| option | result |
| --- | --- |
| raise only the state file's version, as disk format 2 did | The state file is written every few seconds at best. After a kill, only the Raft log has the new entries, and an earlier release would apply them without their unknown fields |
| log an entry with a higher feature level | Refused only when it is applied, after the node has opened its log. 4fdd9d6 knows no levels |
| rewrite the state file at the first start | Needs the disk space for a second copy before the node can start |
| **write the version in the log's segments too** | Chosen. Every release checks it, and a process never appends to another's segment, so the first frame of the new build locks the old one out |

The backup manifest has the version too, so an earlier `vireo restore` stops before it writes anything. All three use `diskformat.Version`.
A snapshot is a state file and its store, and moves only between nodes of one wire version or in a backup.

## Deleted with wire version 3

The ID check before a cancel, `WorkerHello.reports_progress`, the guess of `--send auto`, disk space for unmeasured voters, repeated clock lags,
a backup without `HoldObjects`, and the channel on which a worker asked the log nodes for the object store. Every batch names the store.

Stored data still needs `namedNonceBit`, `findClockLagTerm`, `narrowShareCount`, `Request.ResumeStep` for a retry inside a group,
`readAddedCellCount`, the earlier path of the local store, and the optional metrics token.

## Added for intents and batch sizes

`Intent.owner` (6) and `UnfinishedRequest.intent_owner` (20) are stored; without them nobody is asked, as before. The cost model's encoding 4 adds the largest measured batch, which is 0 in earlier ones.
On the wire: `Item.intent_owner`, `ITEM_KIND_RUNNING`, `IntentQuery`, `IntentAnswer`, `Batch.intent` and `Batch.committed_nonces`.

## Reserved fields

Each is `reserved` in its .proto file. Whoever builds the feature replaces that line, and may choose other meanings: nothing has stored them.

| message | numbers | meaning |
| --- | --- | --- |
| `NodeInfo` in handshake.proto | 70 | zone (empty means unknown) |
| `ServerGreeting` in handshake.proto | 70 | the same, of the server |
| `Roster` in dispatch.proto | 70 | a hash of the roster, so that it is sent only on change |
| `Chain` in chain.proto | 71 | the time after which a spare replaces a member (0 means never) |
| `MemberState` in members.proto | 70, 71 | zone; is a spare |
| `Member` in log.proto | 70 | zone |

[Background streams](background.md) added `Stream` 70 to 72, `Accept` 70, `LogEntry` 71 to 73, `LedgerState` 70 and 71, `Grant` 70, `Reply` 30 of the API,
`StreamStatus` 11, `ADMISSION_KIND_BACKGROUND`, and Pebble's prefixes `d`, `q` and `u`.

They also added `Accept.due_bound` (71) and `FailureRetention.is_in_doubt` (5).

[Slow zones](slow-zones.md) add `WorkerHello.zone` (8), `Shard.zone` (4), `ShardLoad.impaired_workers` (13) and `ReplyBatch.leader_round_trip_us` (6), and [steal](shard-steal.md) adds `HostStatus.steal_ratio` (12). None is stored.

[Spares and zones](spares-and-zones.md) use only `NodeInfo` 70 of these, and the keys `zone` and `spares` in `topology.json`.

`LogEntry` 13, `leading_record_bytes`, lets `Apply` [skip an entry's records](throughput.md#changes). Without it, they are skipped one by one.

[Workers in the node list](missing-nodes.md#workers) add the role `worker` and `NodeStatus` 6 and 7, which are stored. On the wire: `DispatchMessage` 110 and 111, `FromWorker` 60,
`GetStatusRequest` 2, `CellStatus` 130 and 131, and `StreamStatus` 12.
