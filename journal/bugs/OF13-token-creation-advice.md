# OF13: an interrupted `token create` advised a repetition that fails

**Found by** the operator tester. If the second cell stopped during the command, its error said to repeat it, and the repetition failed with "exists".

**Cause.** Each run generates another secret, and all chain edits shared one error message.

**Fix.** The error and configuration.md say to revoke the token and create it again, which works. Letting the repetition replace the token was rejected: it cannot tell a lost secret from one in use.

**Cost.** None.

**Test.** `TestInterruptedTokenCreationAdvisesARevocation`.
