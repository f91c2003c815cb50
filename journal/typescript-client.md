# The TypeScript client

**Problem.** A Node.js service had to write resends, failover and the lateness verdict itself. `typescript/src/call.ts` is a port of the Python client's state machine.

| decision | chosen | rejected, and why |
| --- | --- | --- |
| transport | `node:http` | `fetch` takes a private CA only through the package `undici`, and does not say whether a failed request was sent, which decides between `refused` and `unknown`. A resend's `elapsed_ms` must also be computed after the connect |
| modules | one CommonJS build, which ESM imports by name | Two builds have two copies of each error class, which breaks `instanceof` |
| large payloads | anything with `size` and `stream()` | A `Readable` cannot be read again for a resend |
| large results | the caller's `Writable`; a repeated download skips what was written | A `Readable` in the answer would precede `late`, which follows the result, and an interruption could not be repeated |
| decoding | the result is cut out of the JSON as it arrives | `JSON.parse` needs one string, and those end at 512 MiB |
| abort | an `AbortError` that carries the answer so far | `signal.reason` alone loses a generated key, and whether the request may be accepted |

`node_modules` has Go and Markdown files, so `go.mod` and the link check ignore it.

## Against the Python client

The clients alternated on one core and the cluster had two, on a machine with a load average of 95 to 220. Small calls are `python/benchmarks/measure_clients.py` and
`typescript/benchmarks/measure_client.ts`, two runs each. Each figure is the client's CPU per call; latency and throughput were the cluster's, and equal within the noise.

| call | Python | TypeScript |
| --- | --- | --- |
| 256 B, 1 open call | 794, 664 µs | 1,132, 1,079 µs: the first 450 calls of the process, before the JIT has compiled them |
| 256 B, 64 open calls | 366, 364 µs | 474, 338 µs |
| 4 KiB, 1 open call | 642, 634 µs | 566, 553 µs |
| 4 KiB, 64 open calls | 324, 383 µs | 239, 239 µs |
| 256 KiB, 1 open call | 1,032, 1,209 µs | 1,193, 938 µs |

With 200 MiB, in three runs:

| call | time, ms | CPU, ms | peak memory, MiB |
| --- | --- | --- | --- |
| Python, upload of a file | 367, 344, 344 | 115, 122, 104 | 39 |
| TypeScript, `fs.openAsBlob` | 634, 634, 500 | 518, 522, 391 | 87 |
| TypeScript, `createFilePayload` | 439, 378, 337 | 185, 196, 147 | 51 |
| Python, download | 1,331, 1,320, 1,147 | 1,093, 1,091, 989 | 516 |
| TypeScript, download into memory | 974, 923, 853 | 973, 913, 839 | 521 |
| TypeScript, download into `output` | 791, 679, 641 | 785, 661, 627 | 74 |

The worst gap was the upload of a file as a `Blob`, which I had expected to be the only file interface needed. Reading alone took 260 ms, in parts of 64 KiB. Slices of 4 MiB
took 230 ms, `createReadStream` 115 ms, and one reused buffer 57 to 100 ms. `createFilePayload` is the last.
