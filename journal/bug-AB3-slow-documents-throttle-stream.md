# AB3: slow documents got a stream's fast ones refused

Found by the tester of the admission fixes. With a fifth of the documents slower than the deadline, an idle fleet refused 70% of the stream, and a fifth of the rest was still late.

- **Cause.** The limit of K10 counted every late request.
- **Fix.** A trial also tolerates the recent share of requests that outlasted the deadline at the stages, less any time in which a stage of their route had a queue. That share must be under half. The script has no refusal.
- **Failed attempts.** A share over eight trials was learned only after the limit had begun.
- **Cost.** Those documents are accepted and end flagged as late: 220 in the script, instead of 73. Nothing that admission sees tells them from the others. Where stages usually have a queue, the limit still applies.
- **Tests.** `TestMinorityOfSlowDocumentsCausesNoLimitWithoutAQueue`.
