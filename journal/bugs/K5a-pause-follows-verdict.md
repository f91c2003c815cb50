# K5a: a pause after the verdict leaves `late: false`

**Found.** Known at the start of the round; the lateness tester showed it with random pauses of the gateway.

**Cause.** The gateway reads its clock and then writes. A pause between the two makes the flag stale.

**Fix.** The gaps between the writes of one response are closed with [T3](T3-late-omits-download.md). The gap before the last system call cannot be: any later check
is followed by the same gap. The SDKs judge by their own clock.

**Test.** The expected failure `lateness/pause_follows_verdict.py` holds the response's system call at its entry with `strace`, and stops the gateway there.

**Failed attempts at that test.** The tester's script paused at random for 60 s and required 500 on-time responses. It did not count the remaining gap as a failure,
and on a slow machine it got 81 to 471 such responses, which failed CI; 05b570c gets 272 on one core. Running until there were 500 took 1,139 s on a quarter of a core,
since admission rightly refuses a stream that is late that often, and 478 pauses missed the gap.

**Now.** An exact limit in docs/guarantees.md: `late` is judged at sending, and `margin_ms` sets the allowance. `TestMarginMovesTheVerdictBeforeTheDeadline` and `TestOutcomeThatBecomesLateBeforeItsWriteIsFlagged` replace the script.
