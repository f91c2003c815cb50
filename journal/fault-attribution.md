# Which fault caused a miss

**Problem.** The fault table cut the timeline at each fault, and the timeline counts requests by their send time. Requests in flight at a
fault therefore went to the fault before it, or to none. In the simulator, a dispatcher's pause that made 24 requests late read "100.00%, 0 ms",
and a harmless kill of a follower 12 s earlier read 75.75%.

| option | result |
| --- | --- |
| Start each window one deadline earlier | Rejected unbuilt. One stream with a 30 s deadline moves every window by 30 s, over the faults before it |
| Count requests by the time of their answer | Rejected unbuilt. During an outage there are few answers, so a second's share says nothing about the offered load |
| Simulate again without each fault | Rejected unbuilt. It is the only true test of a cause, but `bench` cannot do it, and the two tables would differ in meaning |
| **Give each miss an interval, and count it for every fault that overlaps it** | Chosen. The follower's row reads 100.00% and the pause's 77.98% |

A miss's interval runs from its send to its answer or its deadline, whichever came first: a fault after the deadline cannot have caused it.
A fault's interval runs from its start until 5 s on time have followed its undo. The collector counts misses by send step and by the number of
faults that had begun, so its memory still does not grow with the requests.

**Close faults.** Clients' records cannot separate two faults that overlap, so both rows get the miss, and the column `shared` says so. With only that
rule, a fault would share the misses of any successor within 5 s of its undo. So a fault that was undone, and then had a whole second on time, gives way
to the next one. A fault that is never undone does not: a paused node does its harm when a timeout ends.
The risk that remains is harm that comes over a second after an undo and a rejoin, and after another fault has begun. It is in the later fault's row only.

**Misses of no fault** used to lower the previous fault's worst second. They now have their own row, so the rows cover every miss of the measured period.

**Recovery time** still counts by send time. If all misses were in flight at the fault, that would be 0 ms or less, which reads as no harm, so it is at least one step.

**A wrong guess.** The first version began the sliding second at a fault's first miss. Two rows with the same 116 misses then read 71.28% and 71.77%.
