# AG5: nothing says that a retention below 24 h rejects plain HTTP clients

- **Found by:** the author of the first-sent time, as a doubt.
- **How it showed:** `vireo config apply` printed only the new retention, and each submission without `Vireo-First-Sent` then got 400.
- **Fix:** `config check` warns for each such stream. `config apply` does, also in a dry run, for a stream that is added with such a retention or falls below 24 h.
- **Test:** `TestConfigCommandsWarnOfARetentionThatRequiresAFirstSentTime`.
