# Expiry inside an outcome feed

**Problem.** A feed was one range of offsets, so after `retention` was lowered from 24 h to 5 s, new outcomes stayed readable and on disk for a day ([OD4](bugs/OD4-feed-ignores-lowered-retention.md)).

## State

`feedState.expiries` is unchanged: it moves the start of the feed. An outcome whose own expiry is earlier also gets an entry in `earlyExpiries`, a queue ordered by clock. It then moves to `held`,
and to `removed` once every sink has passed it. A feed whose retention never fell pays one comparison for each outcome, and three for each entry.

| option | why not |
| --- | --- |
| make `expiries` non-monotonic, and scan it | `trim` runs for every feed in every entry, and a cluster can have 10,000 feeds |
| remove only whole ranges that every sink has passed | `held` must merge, or a stopped sink adds 256 ranges per retention. A sink that always lags would then never pass the merged range |
| a new kind of `FeedGap`, with a higher reader level | released SDKs skip every gap, so each would have to be locked out, also from feeds that lose nothing. A reader in another language that ignores the kind would skip too |

The ranges are a separate field, `expired_ranges`. A released SDK finds no gap for its `OUT_OF_RANGE` and reports it, so no feature level was needed. Gaps also stay what history IDs need them to be.

## Members must agree

After the upgrade, members replay old entries from different `STATE` files. One that applied the new rule to them would differ from one that had applied them under the old build.
So a leader logs `disk_format` in the first entry of its term, and the rule starts there. Outcomes from before the upgrade still expire in order.

## Bytes

Attempt 5d90745 only hid the records. Now the persister deletes the blocks and the names of result objects, and the merger compacts the range. The expectation that blocks would need splitting at both ends
was wrong: one entry's outcomes of a stream share a retention, so a range starts at a block. Only a sink can stop inside one, and that block is rewritten without its first records. This also fixed the same remainder at the start of every feed.

## Readers

The range grows while a reader asks for its end, by a step every 4 ms at a retention of 1 s. That was [DF4](bugs/DF4-reader-stops-at-growing-gap.md). `skip_expired` returns the skipped range and the next records in one call.
