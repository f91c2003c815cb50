# The rules of a bulk call

**Problem.** The gateway and the three SDKs each had their own rules, and five fixes in a row each caused the next bug.

**Decision.** All follow these.

1. The requests of a key are decided in order. After an accept, one with the same content is a duplicate and is not sent. After an `unknown`, the others are `unknown`. A refusal or an error decides nothing.
2. New requests do not wait for resends, and resends take turns.
3. A call has one timeout, which restarts with each answer. When it ends, a request that was never sent is `refused`.
4. An SDK's message is no larger than that of its largest single request can be, so it needs no more of a link or a proxy.

`api/testdata/bulk_cases.json` lists the cases, and the tests of each SDK run all of them.

**Remains.** Python and TypeScript compare encoded requests. A duplicate with another deadline is therefore submitted if its key's requests exceed one body.
