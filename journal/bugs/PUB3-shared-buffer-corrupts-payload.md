# PUB3: the TypeScript SDK sent a corrupted payload from a source that reuses its buffer

**Found by** the tester of the public interfaces. Three of three requests succeeded with their last part zeroed.

**Cause.** The last part waits for the check of the size, and was not copied while the source ran to its end.

**Fix.** It is copied. Go and Python read into buffers of their own.

**Cost.** One copy of one part.

**Test.** "a source may overwrite its buffer after its last part" in `resend.test.ts`.
