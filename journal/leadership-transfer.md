# The pause of a planned transfer

## Problem

Once [steal moves leaders](leader-health.md), transfers happen at peak load and unasked. A 150 ms request has about 25 ms to spare on shared
virtual machines, and it needs its leader three times.

A traced build transferred the leadership every 2 s, at 15,000 requests/s with about 11,500 unfinished, on one shared machine at a load average
of 11 to 28. The successor began to serve after 14 to 17 ms: 2.2 for the election, 1.1 for the term's first entry, 2 to list the unfinished
requests and 9 to 11 to rebuild them. On a network the election and the first entry each add a round trip.

## Changes

Three alternating runs of about six transfers. Each figure is a run's median of the longest gap, in ms. Outcomes come in batches, so their gaps reach
6 to 8 ms without any transfer.

| | accepts | checkpoints | outcomes | refused as `unavailable`, per run |
| --- | --- | --- | --- | --- |
| before | 16.2, 23.1, 16.9 | 19.6, 22.1, 21.6 | 23.4, 28.1, 22.5 | 125, 226, 265 |
| the vote and the commit index travel with the order to campaign, and the gateway's fixes | 17.6, 16.8, 13.3 | 21.0, 20.8, 17.3 | 20.9, 22.0, 20.3 | 0, 0, 0 |
| and the successor rebuilds the requests in advance (b7f401e) | **7.7, 11.9, 7.9** | 12.4, 12.4, 14.8 | 17.1, 15.3, 15.8 | 0, 0, 0 |

Late requests in the 0.7 s after a transfer were 20, 34 and 32 before, and 12, 34 and 51 after, among 2,100 with a deadline of 60 ms. **No gain in deadlines is
shown** on this machine, whose own stalls are as long as the pause. The two round trips that a network saves are counted, not measured.

**Preparation.** The successor lists and rebuilds the requests while the old leader serves. It then asks the ledger for the state of each request
that a new entry names, so no second state machine reads the log. Only the requests are prepared. Preparing the whole leader would save
3 ms more, but each value that it reads from the ledger at its start could then be stale, and some of those are fences. Prefetching cut those 3.2 ms to 2.4, in one run each.
A hash table that starts at its final size gave 2.2, and was not kept.

**The vote.** The old leader answers the vote request that its order will cause. At first it sent a heartbeat, the order and the vote as three
messages. The simulation reordered them, and a vote that came first cancelled the campaign. Now each of two messages carries all that is needed. The vote names the log
that it assumes, because a successor can lose an installed snapshot in a restart that its witness does not notice.

**No first entry.** A prepared successor whose whole log has committed starts before its first entry commits. Read barriers and membership changes
still wait for that entry. The simulation's checker had required the entry. It now also accepts a prepared successor that has applied every entry of earlier terms,
and still fails if a leader applies another term's entry. `TestConstantTransfersAmidRandomFaults` asks for ten transfers a second under the random faults.

That test also found an older fault, in seeds 131 and 1039. A node that drew a new Raft ID forgot the other members' reports, and then restarted the cell as soon as four of five
had answered. Leaving out a running member could lose entries if two of the four had undetected old disks. The node now keeps the reports.

**Refusals** had two causes in the gateway. The successor's announcement could overtake the old leader's, and was then taken for an unplanned change. And the
successor's first grant could list the stages whose dispatchers had not answered yet as unavailable.

## What is left

At the median, 6.6 ms pass until the successor's loop runs, 2 more until the dispatchers have answered its first probe, and then a commit. On a network
the announcement, the hello, the probe and the first reports are four trips. A dispatcher that followed the announcement at once would need two.
