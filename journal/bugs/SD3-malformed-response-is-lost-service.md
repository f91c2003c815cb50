# SD3: a malformed oversized response counted as a lost service

- **Found** as a lead, which a developer confirmed with a test.
- **Symptom:** A complete MessagePack response of over 64 MiB with invalid content was reported as a lost connection, which uses no attempt the first time.
- **Cause:** The fix of TC9 took every error of the filter, except the size, for an error of the connection.
- **Fix:** Only an error of the body's reader is one. The JSON filter, which validates nothing, had no such error.
- **Cost:** None.
- **Test:** `TestMalformedOversizeResponseIsNoLostService`.
