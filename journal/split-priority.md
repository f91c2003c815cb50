# One split request has priority for space

A part's result stays until the join, so requests that each lack a few results can hold all the disk space or memory that those need ([PAR9](bugs/PAR9-part-results-fill-disk.md), [STR3](bugs/STR3-part-results-exceed-budget.md)).

**Decision.** The unfinished split request with the lowest ID may use a reserve that all other splits and parts leave. It frees its space when it ends, and the next one inherits the reserve.

| alternative | why not |
| --- | --- |
| Reserve the worst case at each split | That is 16 MiB of disk claims and 4 MiB of memory for each open split, although most results are small |
| Reserve a learned mean | A learned value is wrong exactly when the results change, and then the deadlock returns |
| Drop the logged results of other requests | Their effects have committed, so their parts cannot run again |

**Limits.** On a full disk or budget, split requests can advance one at a time, and wait while the oldest is at a held stage.
