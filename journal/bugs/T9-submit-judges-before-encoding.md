# T9: `vireo submit` encoded a large result after its verdict

**Found.** By the lateness tester: `late: false` appeared 0.7 s after the deadline for 32 MiB (`lateness/command_judges_before_encoding`).

**Cause.** The command printed the SDK's verdict from before the encoding.

**Fix.** It judges again just before the write.

**Test.** `TestDocumentIsJudgedWhenItIsWritten`.
