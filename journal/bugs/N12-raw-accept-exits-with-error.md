# N12: `submit --wait accept --raw` exited with 1 for an accepted request

**Found.** By the tester of known bugs (`known/raw_accept_exits_with_error`).

**Cause.** It shared the rule of `get --raw`, for which a missing result is an error.

**Fix.** `submit` exits with 0, and names the key on standard error.

**Test.** `TestRawSubmitThatWaitsForTheAcceptSucceeds`.
