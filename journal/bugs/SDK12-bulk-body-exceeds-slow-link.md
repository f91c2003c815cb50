# SDK12, PUB5: a bulk call never completed on a slow link

**Found by** the testers of the SDKs and of the public interfaces. At 4 to 5 Mbit/s, Python and TypeScript returned only `unknown` after 60 s, although the requests ran.

**Cause.** A body of up to 4 MiB had the 5 s of one attempt, and each resend was as large.

**Fix.** A body has at most 256 KiB or one request, and the call's timeout restarts with each answer; see [the rules of a bulk call](../bulk-rules.md).

**Tests.** The shared case "a link that carries 5 s of 1 Mbit/s in an attempt", and `test_timeout_restarts_with_an_answer_and_then_refuses_the_unsent_requests`.

**Cost.** A call takes a round trip and a commit for each 256 KiB instead of each 4 MiB. One that makes progress can outlast `call_timeout_s`.

**Rejected.** Restarting the timeout with each part that is written: the kernel buffers megabytes, and the gateway allows 10 s for a body.
