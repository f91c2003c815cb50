# Where the documents contradicted each other

At 05b570c the documents disagreed in 24 places. This is what the code does, and what changed.

| ID | the code | change |
| --- | --- | --- |
| X1 | A crashing document fails alone, as `effect_unknown` at `idempotent`. At `at_most_once` nothing may run again, so the culprit cannot be isolated | text |
| X2 | `max_attempts` counts failed attempts. A first loss does not count, or one crash would use an attempt | text |
| X3 | A quoted key was read before a refusal | [fixed](bugs/X3-quoted-key-is-read-before-a-refusal.md) |
| X4 | `unknown` also comes at once, wherever a resend or a read cannot be served | text |
| X5 | A transfer refuses only if the successor grants no credit within 300 ms | text |
| X6 | A marked resend of an upload gets `unknown`, never a refusal | text of the uploads page |
| X7 | The byte budget refuses all streams at its limit, which no reservation can lift | text. The 18% of workloads are bug K12, and no limit |
| X8 | `completed_late` is the leader's estimate, since it cannot see the network | text |
| X9 | A replaced leader answered a read with `accepted` | [fixed](bugs/X9-replaced-leader-reads-finished-request-as-accepted.md) |
| X10 | An HTTP worker continues after a timeout | comment in `chain.proto` |
| X11 | Refusals follow the quorum, and the alert each node | text of the runbook |
| X12 | An effect stays for its stream's retention, and until all earlier effects have left | both held; the feed's page now says why |
| X13 | `recover` leaves a gap too | text |
| X14 | The retention ends reads by key. Feeds keep an outcome for their sinks, as they promise | text |
| X15 | `Retry-After` is absent only below the minimum deadline, and with `resend_expired` | OpenAPI named a rule that had been removed |
| X16 | `/v1/explanation` answers 404, whether or not the stream exists, so it reveals as little as a 403 | text, since programs may rely on the documented 404 |
| X17 | A removed stage is a valid target of `skip_to` | text |
| X18 | IDs differ by construction within a history, and by 63 random bits after a restore. Copies share no state, so nothing stronger is possible | text |
| X19 | After a cancellation, `stages` ends at the last checkpoint, which the guarantees on effects rely on | OpenAPI |
| X20 | `starting` appears only at `--metrics-listen`, which OpenAPI does not describe | text |
| X21 | A cluster file needs 3 or 5 members. Only `recover` leaves one | text |
| X22 | Any order and a rollback hold from wire version 3 on; the audit runs the upgrade from 05b570c in a random order | text |
| X23 | `plan` gives a minimum, and the operations guide the advice from measurements on busy VMs | text of the guide and the chart. The optimism of `plan` is bug K25 |
| X24 | "Holds" also needs 90% of the largest 1% of documents | text of the README |
