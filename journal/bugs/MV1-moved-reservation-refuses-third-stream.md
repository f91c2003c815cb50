# MV1: moving a reservation gets a third stream refused

Open. Two streams each offer a stage's whole capacity, and `config apply` moves 40 requests/s of reservation from one to the other. A third stream, inside its reservation, is then refused for up to 2 s.

| version | its refusals after the change, of 65 requests, in four runs |
| --- | --- |
| 6f4d295 | 1, 14, 17, 18 |
| with shared accounts | 1, 2, 17, 18 |
| the same, without the change | 0, 0, 0, 0 |

- **Cause.** Not found. With one gateway, even arrivals and the change after 8 s instead of 4 s, four runs had no refusal after it.
- **Beside it.** In those runs the third stream was idle before the floods, and lost up to 12 requests at their start: in 7 of 8 runs, against 1 of 5 with 6f4d295. That belongs to K12.
