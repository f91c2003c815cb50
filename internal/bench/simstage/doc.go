// Package simstage implements the simulated stages of a workload file on the
// public stage SDK, and the index service that they write to. A batch never
// takes less than its modelled time.
//
// The formats below let a checker verify results and effects without this
// package. Every integer is an unsigned 64-bit little-endian word unless stated
// otherwise, and stages are numbered from 0.
//
// # Padding
//
// pad(prefix, seed) extends prefix to payload_bytes, or an output to its stage's
// output_bytes, with the SplitMix64 words of seed,
// truncating the last word; a longer prefix is left as it is. The
// padding is incompressible, so that storage measurements are not flattered.
//
//	seed += 0x9e3779b97f4a7c15
//	z := (seed ^ seed>>30) * 0xbf58476d1ce4e5b9
//	z = (z ^ z>>27) * 0x94d049bb133111eb
//	word = z ^ z>>31
//
// # Payloads, outputs and effects
//
//	payload   = pad(documentID, documentID)
//	digest[s] = XXH64(payload || output[s-1])    seed 0; output[-1] is empty
//	header[s] = digest[s] || nonce[0] || ... || nonce[s]
//	output[s] = pad(header[s], digest[s] XOR nonce[s])
//	effect[s] = documentID || header[s]
//
// nonce[s] is random for each execution of stage s; the earlier nonces are
// copied from the input. A result is the last stage's output. It is right if
// rebuilding the chain from the payload and the result's nonces reproduces it.
// An effect belongs to the same execution as a result, or as a later effect, if
// its nonces are a prefix of theirs. Its length, 24+8s bytes, gives its stage.
//
// If a route or a skip omits stages, output[s-1] is that of the last stage that
// ran, and the nonce of each omitted stage is 0. A stage without an effect may
// run after one with a higher number: its header then keeps all nonces of its
// input, and the last of them seeds the padding.
//
// Each part of a split request continues from payload and the split's output by
// itself. The join checks that all of them do, and continues from part 0.
//
// A transactional stage returns effect[s] as its effect. An idempotent stage
// writes it to the index service, which keeps the first write for each key; on
// a duplicate, the stage returns the output of that first write. An
// at_most_once stage appends it to the same service without deduplication. A
// document that is poison at a stage has no effect there.
//
// # Record file
//
// The index service appends one record per attempted write to its record file,
// before it replies, and reloads the file when it restarts.
//
//	kind          1 byte: 1 applied (idempotent, the first write of its key)
//	                      2 duplicate (idempotent, ignored; holds the ignored effect)
//	                      3 appended (at_most_once, always applied)
//	key length    1 byte
//	effect length 1 byte
//	key           the idempotency key, "CLUSTER:REQUEST_ID:STAGE_NAME"
//	effect
//
// An incomplete last record was never acknowledged and is ignored.
//
// # Run-time conditions
//
// Every simulated worker also keeps a connection to the index service, on which
// it receives the conditions of the run (SetConditions) and reports its busy
// and modelled time (FetchServiceTimes). No two machines' clocks are compared.
package simstage
