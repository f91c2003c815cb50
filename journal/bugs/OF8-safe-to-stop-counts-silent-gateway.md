# OF8: `--safe-to-stop` counted a frozen gateway

**Found by.** The operator tester (`safe_to_stop_counts_silent_gateway`).

**Symptom.** The command approved stopping the only serving gateway for up to 5 s after the other had frozen.

**Cause.** The leader listed every open link, however old its last message.

**Fix.** A gateway asks for credit every 20 ms. `CellStatus.silent_gateways` names those that have not for 0.5 s, and the check does not count them. `gateways` is unchanged, because `cell add` waits for all of those.

**Cost and limits.** A gateway that froze less than 0.5 s ago still counts. An older leader names none.

**Test.** `TestSilentGatewayDoesNotMakeAnotherSafeToStop`.
