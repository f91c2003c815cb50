# Options and batch_by

An OCR language needed an envelope around the payload, which an unmodified service cannot read, or a stage of its own.

## Where the stream's options are resolved

| option | result |
| --- | --- |
| The gateway merges them into the request | A resend after a change of the stream would be a conflict |
| The worker looks them up in the current chain | Two attempts of one request could differ, under one idempotency key |
| The accept logs a chain version | Every old version would have to be kept, also in snapshots, backups and kept failures |
| **The accept logs a copy beside the request** | Up to 1 KiB more per request of such a stream. Only the request's own are hashed |

A request without options has the hash of 6f4d295, which a test pins to a value computed with that release. The fields are lists and not maps, so that their encoding is deterministic.

## The HTTP form

A query reaches the access logs of proxies. A form turns Tesseract's `deu+eng` into `deu eng`. Node.js sends a JSON header's `é` as Latin-1.
So the header has commas and percent-encoding, with a literal `+`. An unencoded `&` is refused, because a form would otherwise pass as one value.

## batch_by

The dispatcher derives the key from the encoded accept, only at a stage that has `batch_by`. No message has a new field, and a live change reopens the queue as a change of policy does.
The key is the text and not a hash, which one team could make collide with another's. `HasRoomFor` enforces it for every queue and policy.

On the scheduler's virtual clock: 8 workers, 8 ms setup, 1 ms per item, a third of the requests at 100 ms and the rest at 2 s. The figures are the share on time, and the batches in 10 s.

| keys | a batch ends at the first other key | it skips other keys | and is ready behind a full batch of them |
| --- | --- | --- | --- |
| one rare key, 1% of 5,000/s | 100%, 3,753 | 100%, 3,583 | 100%, 3,583 |
| 20 rare keys, 5% of 4,000/s | 100%, 6,200 | 100%, 4,760 | 100%, 4,750 |
| four equal keys, 4,000/s | 33%, 10,963 | 100%, 4,680 | 100%, 4,680 |

I expected rare keys to need the last rule. They do not, since a waiting anchor's score rises anyway. It stays because it limits the anchors that one search tries.

## A key for every request

A real cluster with 4 workers, 10 ms setup and 0.5 ms per item; one run of 8 s each, on three cores of a busy machine. One stream reserves 200/s at 150 ms. The other sends 1,000/s at 2 s.

| the other stream | its on time, late, refused | the first stream on time |
| --- | --- | --- |
| no reservation, 5 keys | 8,000, 0, 0 | 100% |
| no reservation, all keys distinct | 633, 2,552, 4,816 | 100% |
| reserved, all keys distinct | 2,427, 3,480, 2,093 | 92.8% |
| the same, once a reservation covers only 32 keys | 1,249, 6,752, 0 | 100% |
| reserved, 30 or 100 keys, with that limit | all on time | 100% |

My first scheduler test had that flood inside a reservation and expected the tight requests to survive: 78%. Equally costly documents without keys gave 70%, so the order of the queue was not the cause.
The reservation had been charged for full batches. The limit moves the damage to the stream that causes it, where admission no longer sees it as reserved backlog.
The cure is to learn each stream's unshared setup and charge it at admission. That is not built.
