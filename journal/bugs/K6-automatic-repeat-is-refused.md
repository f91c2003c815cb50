# K6: one call of Go's `net/http` returned `refused` for a request that succeeded

**Found.** By the leads tester. A gateway died under a reused connection, the library repeated the POST by itself, and another gateway refused that.

**Cause.** The repeat looks like a first attempt, and a refusal takes no lookup.

**Fix.** HTTP libraries repeat only a request whose response has not begun. The gateway writes `HTTP/1.` before it starts a
submission with a key. The caller then gets a transport error, and resends with `elapsed_ms`.

**Rejected.** A 1xx response, which Python's `http.client` takes for the answer. A lookup before each refusal, which fails without a leader.

**Cost.** One more write for such a submission. A call that the library used to repeat with success now returns an error.

**Remains.** A proxy's own retries, and a host that fails before those bytes have arrived. For libcurl, see [CC2](CC2-libcurl-repeats-post.md).

**Tests.** `TestResponseToAKeyedSubmissionStartsBeforeItsAccept`.

**Failed attempt.** Doing so only on a reused connection: `net/http` also counts one that waited unused in its pool as reused.

**Now.** What remains is the limit of [CC2](CC2-libcurl-repeats-post.md): the refusal says `key_checked: false`.

**Checked** after its script had become obsolete: the test fails if `sendResponsePrefix` writes nothing.
