# The transport between nodes

## Problem

A leader exchanges about 60,000 messages a second each way with up to 1,500 workers, and each link carries one message at
a time, so little can be coalesced. Every connection must be authenticated by role, and a silent peer must be detected.

## Framed TLS against gRPC streams

`BenchmarkMessage`: CPU per message in µs, both ends together, with encoding and decoding. 256 loopback connections, one
message in flight on each, 256 B payloads, 4 threads. gRPC uses the same vtprotobuf codec and static windows. Three runs, on
a 32-core virtual machine with other load, which is why the ranges are wide.

| items per message | framed | **framed, TLS** | gRPC | gRPC, TLS |
| --- | --- | --- | --- | --- |
| 1 | 23-26 | 26-28 | 44-46 | 44-52 |
| 16 | 49-56 | 55-58 | 78-84 | 73 |
| 256 | 219-236 | 284-313 | 468-508 | 452-610 |

Framed TLS costs a quarter to a half less than gRPC with TLS. At 16 items the difference is 17 µs a message, or two cores
over both ends at 120,000 messages a second. So the data path is framed. The control plane, where cost does not matter, stays
on gRPC over the same port. We did not find out why gRPC was cheaper with TLS than without at 16 items; an earlier set of
three runs mostly showed the same.

## What TLS costs

About 2 µs on a one-item message, 4 µs at 16 items and 75 µs at 256 (some 70 KiB). That is too little to justify a plaintext
mode for loopback, which would be a second code path and would make every benchmark unrepresentative. There is none.

A handshake takes 3.6 to 3.9 ms of CPU for both ends. Workers therefore stay connected to every member of their cell: 1,500
handshakes at a failover would take more than 5 s of CPU.

Between a client and a gateway, at 60,000 requests/s, the gateway used 17.7, 21.9 and 20.9 µs per request without TLS, and
21.5, 23.5 and 20.8 µs with it, run alternately. The difference is within the noise.

## Decisions that were not measured

- The role is a DNS name in the certificate and the channel is an ALPN identifier with the wire version in it, so the
  handshake authenticates, authorizes, routes and checks the version, and no protocol of ours runs before it.
- A TLS 1.3 client finishes its handshake before the server has judged its certificate. The server sends one byte on
  acceptance, so that a rejection is an error of `Dial`.
- One timer per link counts ticks, instead of a deadline that moves on every frame. A process that resumes from a pause has
  counted one tick, so it reads what its peers sent before it declares them silent.

## What went wrong

The first test of message order hung. Its sender never called `Receive`, so on an unbuffered pipe the receiver's keepalive
blocked and the link closed itself. Both ends must read, and `Link` now says so.
