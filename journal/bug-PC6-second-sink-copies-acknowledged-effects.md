# PC6: a second sink copies acknowledged effects into an empty database (open)

**Found by** the tester of the recovery fixes: after `sink unbind`, with cells briefly down, up to 21 of 60 acknowledged effects were copied. 05b570c copies all.

**Cause.** The second process sees the first one's offset of one cell, and so takes the table for a dump that lacks the other cells (WC1).

**Rejected.** Adopting the offset for each cell is WC1, which loses effects. Storing all offsets in one transaction would let one cell's outage stop the others' copies.

**Test.** `operator/second_sink_copies_acknowledged_effects`, an expected failure.
