# QD3: `ErrUnavailable` for one document stops the stage

- **Found by:** a tester of the clients, by reading. A developer reproduced it on a cluster with two Go workers.
- **How it showed:** the handler returned `ErrUnavailable` for each batch with one document. In 25 s the workers left 50 times, the document got no outcome,
  and 95 of 100 other requests were refused. An item error with both `ErrUnavailable` and `ErrNotStarted` does the same.
  With either one alone as the item's error, only that document fails.
- **Cause:** the worker believes the handler. It leaves for 1 s and returns the batch, which uses no attempt, so the next worker gets the document at once.
- **Fix:** the worker leaves only if its readiness check fails too. Otherwise the batch counts as declined, which isolates its requests and uses attempts only alone and after the deadline.
  A document can also make the check fail, so a batch counts as declined as well if its worker rejoined less than a minute ago. A postponement now takes at most a quarter of the time left, which the failed attempt lacked.
- **Result:** with one such document and with ten, on two workers, all of 100 other requests were on time. With a deadline of 2 s, the documents ended after about 5 to 6 s.
- **Cost:** during an outage of a handler without `CheckReadiness`, requests that are past their deadline use up attempts.
- **Failed attempt:** the dispatcher counted how often a worker that had left returned a request. From the second time it isolated the batch's requests,
  and left one that ran alone to its leader, whose delay doubles up to 10 s. No attempt was charged. One run each, with two workers:

  | Case | Without it | With it |
  |---|---|---|
  | One such document: other requests refused, of 100 | 98 | 2 |
  | Ten such documents: other requests refused, of 100 | not run | 85 |
  | The handler recovers after 16 s; a `fail_late` request has a deadline of 19 s | succeeds 0.6 s after the recovery | `deadline_exceeded` |

  It was dropped because it fails requests after an ordinary outage, in order to limit a handler's misuse, and does little against several documents.
  The document still got no outcome: without other traffic, the dispatcher cannot tell it from an outage.
- **Rejected, untried:** postponing a request only if others have succeeded at the stage between its returns. That also holds for a healthy request that meets
  two replicas whose services are down while the others serve, which would then be late. A document without other traffic would still get no outcome.
- **Test:** `TestDocumentsForWhichAHandlerIsAlwaysUnavailableFailAlone`, which never ended before; `TestOutageOfAHandlerWithoutAReadinessCheckFailsNoRequestWithTimeLeft`.
