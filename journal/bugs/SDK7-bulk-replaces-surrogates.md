# SDK7: a bulk call altered `text` and options with an unpaired surrogate

**Found by** the tester of the clients and connectors. Two Latin-1 file names ran as the same text, and were no conflict under one key.

**Cause.** The JSON decoder puts U+FFFD in its place, and only the key was checked for that.

**Fix.** A request whose JSON has such an escape is `invalid_request`. A real U+FFFD is now allowed in a key. TypeScript made the same replacement in a string payload, and now throws. Go, Python and the commands take bytes.

**Cost.** One scan of the body for backslashes.

**Test.** `TestBulkRejectsAnUnpairedSurrogateInAnyString`, and "a string payload with an unpaired surrogate is not sent".
