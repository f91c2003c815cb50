# HTTP stages: the encoding, and fitting cost curves

## Problem

Any HTTP service should be able to be a stage, which suggests JSON. But payloads are bytes, up to 256 KiB each.

`BenchmarkStagePath` times one batch from the leader's send to its receipt of the result, through a stage that returns
its input. Each item has a payload and an input of the stated size. The machine was heavily loaded by other work, so only
large differences count; each cell shows two runs, in milliseconds.

| path | 1 × 256 B | 64 × 256 B | 64 × 4 KiB | 16 × 256 KiB |
| --- | --- | --- | --- | --- |
| Go SDK | 0.10, 0.10 | 0.43, 0.43 | 2.6, 2.6 | 27, 25 |
| Python, JSON by `encoding/json` | 1.8, 1.3 | 4.1, 3.2 | 17, 17 | 217, 221 |
| Python, JSON by `segmentio/encoding` | 1.6, 1.6 | 3.6, 3.8 | 16, 15 | 210, 181 |
| Python, JSON by `go-json-experiment/json` | 1.6, 1.1 | 3.2, 3.1 | 14, 14 | 208, 221 |
| Python, MessagePack, response read into a presized buffer | 1.4, 0.9 | 2.5, 2.3 | 7.2, 8.2 | 59, 56 |
| the same, with aiohttp's read buffer raised to 64 MiB | 1.7, 1.8 | 2.9, 2.7 | 7.4, 7.4 | 63, 62 |

The worst gap was large items. A Go profile put four fifths of the worker's CPU in `encoding/json`, so the first guess was
a faster JSON library. Neither changed the total: base64 makes every copy on the path a third larger, and both processes
must scan every byte. On the Python side alone, decoding and encoding that batch took:

| | 64 × 256 B | 16 × 256 KiB |
| --- | --- | --- |
| `json` and `base64` of the standard library | 0.47 ms | 81 ms |
| msgspec, JSON | 0.13 ms | 21 ms |
| msgspec, MessagePack | 0.04 ms | 0.5 ms |

## Choice

JSON stays the protocol that everyone can speak. A service asks for the same messages in MessagePack with an `Accept-Post`
header on its readiness response, so there is no flag to get wrong. The large case went from 8 times the Go path to 2.2
times. What remains for a single small item, about a millisecond, is an HTTP exchange and two thread hand-overs in Python;
it is paid once per batch.

Two things came with the second encoding. One client's key in invalid UTF-8 would have made a whole batch undecodable in
Python, so the worker repairs such text. And the Go library allocates whatever array length a response declares, so the
list of results is decoded one element at a time.

## Fitting cost curves

`vireo profile` fits the workload format's own model by the simplex method. The loss is the gamma deviance, because least
squares on logarithms finds the median time, and a fleet is sized by the mean.

| first version | what went wrong | now |
| --- | --- | --- |
| each batch ran twice, and the longer run was a stall if it doubled the shorter | On a known model with 2% stalls, the fit gave an item sigma of 1.58 for 0.3, and a type factor of 1.83 for 2.5. Among 400 batches, one that stalls in both runs is not rare | three runs; both are within the test's tolerances of 0.1 and 0.4 |
| batch noise weighted by time | In the tutorial, the jitter of a 2 ms stage set `batch_sigma` to 0.30 for an 18 ms stage whose median error was 3% | weighted by time squared: 0.09 |
| shared noise taken from the covariance between stages alone | 0.15 for the tutorial's stages, which have none | limited to the largest noise of any one stage |

## Services that know nothing of Vireo

Each team had to write an adapter to the batch protocol. Two more protocols now share its connection handling and its rule that a call is made once.

- **Which bytes to send.** "The previous output, or the payload if that is empty" needs no setting, but a redaction stage that returns
  nothing would pass the original on. So `send` is explicit, and only a cluster file, which knows the first stage, has a default.
- **`Idempotency-Key`.** Go's `net/http` replays a POST that has this header when a reused connection closes. That would double an `at_most_once` effect.
  It checks only the canonical spelling, so the header is sent in lower case, and a test counts the calls.
- **4xx.** For one document, it is that document's fault, except for credentials and rate limits. A model server's error says nothing about which row
  caused it, and the specification suggests 400 for any failure, so those calls are in doubt and isolation finds the document.
- **Tensors** come from the model's metadata instead of settings. Padding rows to one length would change a model's answers, so rows of different shapes go in separate calls.

Neither MLServer, KServe nor Triton's server is in conda-forge here. The client follows `inference_rest.md` of kserve/open-inference-protocol, and was tested only
against a mock written from it.

## Faults of the service

A retryable item is dispatched again at once, so a rate-limited service saw all of `max_attempts` within milliseconds. The first fix held a batch
after a 429, under the document protocol only, and still counted the attempt. It also taught the predictor that the wait was the batch's cost.

| option | verdict |
| --- | --- |
| Repeat the call inside the attempt | A worker does not know the effect mode, so it would repeat an `at_most_once` call |
| Leave the cluster for the delay | A stage without workers refuses requests that have 30 s to spare |
| Return the batch at once, and pause this replica | The item visits every replica of a shared service within milliseconds |
| A not-before time on the item, kept by the dispatcher | The only one in which a document that is always refused blocks no replica. It needs a timer in the stage's queue, does not slow the other items' calls, and was not built |
| Pause the replica, hold only results in which nothing finished, and count no attempt before the deadline | Chosen. It needs the status `DEFERRED`, because the dispatcher knows the effect mode and the deadline |

One service answered with `Retry-After: 1` for 5 s, while 320 requests with a deadline of 30 s arrived at 40 a second. Each cell is one run.

| protocol, status, replicas | failed before | failed now | refused calls before | refused calls now |
| --- | --- | --- | --- | --- |
| document, 429, 1 | 0 | 0 | 45 | 5 |
| document, 503, 4 | 120 | 0 | 449 | 20 |
| batch, 429, 4 | 120 | 0 | 442 | 20 |

A proxy that had lost its route failed 80 of 160 documents for good, because its 404 was taken for the document's. Calling every 404 a fault of the
service would break services that look a document up by reference. Requiring 2xx or 405 of the readiness check would lock out frameworks that answer 404 to a GET
of a POST route. So a 4xx is followed by a GET, which carries no document: a status that both get is not about the document. Now 0 of 160 fail.

## A slow document

At an `at_most_once` stage, one call that exceeded the timeout made 27 of its 39 neighbours `effect_unknown`. Now it makes none.

The first idea kept to the worker: let the calls behind a slow one start beside it. That breaks the limit of `concurrency`, and a service with one thread leaves
them in doubt all the same. So the worker reports the status `UNSTARTED`, and the dispatcher revokes those items' intents.

- An item that starts just before the timeout is in doubt through no fault of its own, so none starts in the second half.
- Results that arrive after the timeout used to be dropped. Keeping them all would commit the empty results of a Go handler that leaves its loop when `ctx` ends.
  They are kept only if the handler names the interrupted item with `ErrItemTimeout`.
- The readiness check after an item in doubt can hang behind the same slow document, while the dispatcher waits only 0.5 s more. It now ends 0.2 s after the timeout.

## Results that cannot be proven right

- **A body that ends with its connection** looks the same after a crash. Only JSON objects and arrays are accepted as proof. A PDF can hold `%%EOF` several times, and text has no end mark.
- **The form of a model's output** followed the response's shape, so one label was `a` and two were `["a","b"]`. It now follows the declared shape. For an undeclared
  output, always using arrays would silently change the common `[N, 1]`, so that stays text and any other length fails with the name of the setting.
- **Undeclared inputs** could be guessed from the content, but a text model would then get the document `[1, 2]` as numbers. They are declared in the protocol's own metadata format.

## The resulting rules

- The worker joins the cluster once the service is ready. It checks again after a failed call, and every 5 s while it is idle, when three checks in a row must fail. If the service is
  no longer ready, the worker returns its unstarted batches, leaves, and rejoins when the service is back.
- `--ready-url`: By default, any answer to a GET of `--handler-url` counts, except 401, 502, 503 and 504. Once that GET has had 2xx, 405 or 501, any 4xx but 405 and 429 fails too.
- After a 4xx status other than 429, a worker repeats its readiness check. If that fails with the same status, as behind a proxy that has lost
  its route, the items are deferred and the replica leaves until the service is ready. If it fails with another status, they are in doubt.
- At its timeout, a Python process sends the results that it has and exits, so run it under a supervisor. It answers 1 s earlier for each 50 MB of finished outputs, up to a quarter of the timeout. If the handler blocks the event loop or holds the interpreter lock, it exits 2 s after the timeout without an answer.
- A timeout in a batch during which the worker was paused for 0.3 s or more counts like the loss of a worker.
- Large outputs of finished items are stored also after the timeout, for as long as the object store makes progress. A download
  that is too slow for its batch [postpones its item](bugs/NCN4-slow-downloads-used-attempts.md).
- For a model server: A call has the `traceparent` and `tracestate` of its first sampled item, or else of its first item with a trace context.
  An item that does not fit the metadata fails alone, without a call, once the worker has read the metadata again. Rows of different shapes go in separate calls.
