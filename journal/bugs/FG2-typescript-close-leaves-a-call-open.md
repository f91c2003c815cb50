# FG2: `client.close()` in TypeScript never ended a call whose `output` was not read (fixed)

- **Cause.** `close` failed the open exchanges, but such a call or feed iterator waits for a write, which only the caller's signal ended.
- **Fix.** `close` destroys the outputs of open calls, which then reject with an `AbortError`.
- **Test.** "a close ends a call and a feed whose output is not read".
