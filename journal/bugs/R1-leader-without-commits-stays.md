# R1: a leader whose link dropped large packets kept the cell down

**Found by.** The tester of field reports (`reports/mtu_black_hole_stops_cell`).

**Symptom.** No request succeeded for 50 s, and there was no election.

**Cause.** Heartbeats are small and have their own link, and they alone satisfied the check for a quorum.

**Fix.** A leader resigns, and delays its next campaign, once nothing has committed and no quorum has stored anything for 3 s. The commit index alone
is not enough: it also stands still while a needed follower receives a snapshot, which a resignation would cancel.
Each link for entries also carries one probe of 9 KiB per second, so it stalls whenever the path drops full-size packets.

**Failed attempts.** The resignation alone left the script failing. Its entries were small and kept committing, while the results were stuck on the
dispatch links and no TLS handshake with the leader completed. Counting the dispatch links would have needed a second mechanism.

**Cost and limits.** An election if most followers, but not the leader, stall for 3 s. The timeout doubles on recurrence, so a slow network still
commits. The probes add 18 KiB/s in each direction between two members. In the script, 12 of 250 requests are refused before the election.

**Test.** `TestLeaderResignsIfOnlyItsHeartbeatsArrive`, `TestLeaderWithSmallEntriesResignsIfLargePacketsAreDropped`.
