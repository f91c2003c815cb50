# OPS6: an earlier release's `config apply` released a hold

**Found by.** The tester of the operator's tools.

**Symptom.** The command of 6f4d295 applied an unchanged file, and the held stage ran 20 of 20 requests.

**Cause.** It replaces each stage by that of the file, and the cell did not check.

**Fix.** `ApplyChain` carries the feature level of its caller. Below level 8, a change that ends the hold of a stage or a stream is refused.

**Tests.** `TestOlderCommandEndsNoHold`.
