# ZL1 to ZL5: misses after zone faults, preemptions and cold starts (open)

These are the goals that [the avoidance of slow zones](../slow-zones.md) missed. None has a small cause. The figures are simulated, with a tenth of `reference` on 108 to 144 slots, and two or three seeds.

| ID | fault | goal | result | cause |
| --- | --- | --- | --- | --- |
| ZL1 | the leaders' zone is killed or cut off | 1 s | 0.8 to 1.3 s, and 2.0 s on 108 slots | 0.4 s of election, and its backlog |
| ZL2 | it becomes 100 ms slow | 2 s | 1.6 to 1.9 s on 144 slots, 2.5 to 3.0 s on 108 | the detection, and a transfer of three slow trips |
| ZL3 | another zone is cut off for 0.5 s in every 4.5 s | 2 s | each cut costs 11 to 12% of a second's tight requests | a peer is avoided for four times its outage. **Try first:** a hold that grows with each repetition |
| ZL4 | half of the workers are killed, while one stream sends three times its reservation | surplus is refused first | 4 to 16% of the 150 ms requests of 7 s are refused; 1 to 3% on that half without a fault | not traced |
| ZL5 | a cold worker joins an `at_most_once` stage every second | under 1% | 1.7% | its first batch cannot be hedged |

**Tests.** The expected failures `admission/zone_fault_delays_reserved_streams.py` and `admission/cold_workers_delay_at_most_once_stage.py`.
The first tries up to ten seeds, since ZL1 and ZL2 meet their goals on some.
