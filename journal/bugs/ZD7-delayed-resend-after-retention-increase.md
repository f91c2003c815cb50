# ZD7: a resend that was delayed across an increase of `retention` counted as new

- **Found by** a review of HD3's fix, and reproduced only against a simulated leader.
- **Cause:** The gateway left a quarter of the new retention out of the age, although the key had expired under the old one.
- **Fix:** For a connection that has been idle since before the increase, or one old retention after it, that quarter is of the old retention. First attempts use it too.
- **Cost:** One more 504, or a confirmation, on such a connection.
- **Test:** `TestIdleTimeFromBeforeARetentionIncreaseCountsInTheAge`.
