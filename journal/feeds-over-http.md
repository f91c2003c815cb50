# Outcome feeds over HTTP

**Problem.** Only gRPC could read a feed, one cell at a time. Each SDK would have had to follow cells, gaps, histories and expiry by itself.

The gateway does that once, and keeps no state: the cursor holds a position for each cell.

| question | choice | rejected |
| --- | --- | --- |
| transport | long polling | server-sent events: proxies buffer them, and a page gives back pressure for free |
| cursor | protobuf with a CRC that covers the stream's name | without it, a truncated cursor reads as one of fewer cells, and another stream's skips outcomes |
| resuming | a cursor in every outcome, about 60 bytes plus 10 for each cell | one for each page: a crash inside a page would repeat outcomes |
| several cells | read all without waiting, and merge in turn; wait only if all are empty | return the first answer: a near cell with a backlog starves a far one |
| a cell is down | other cells deliver; otherwise 503 | an empty page, which would say that the reader has everything |
| expiry | 410 with a cursor that accepts the loss | a count in a 200, which a simple client ignores |
| a new reader | its cursor lists the ranges that had already expired | an error for each new reader, for a day after a retention is lowered |
| large results | a path that holds the object's reference | the key's own path: a sink can keep a record beyond the key's retention |

**`late`.** A single outcome's verdict is given in its last write, which a page with many verdicts cannot do. Aborting a page at its first deadline, as webhooks do, could starve a slow reader of a busy stream.
So `late` can be false only in a page of one write, and `due_in_ms` lets a client judge any page on its own clock.
