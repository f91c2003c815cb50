# AE2: slow uploads kept ending late

Found by the tester of the admission fixes, as a regression of HD1. With uploads that took over half of the deadline, 68 of 200 requests were late and none was refused.

- **Cause.** Every request that had used half of its deadline was exempt from trials and corrections, including first attempts that could have been refused.
- **Fix.** Only a request with no time left at its gateway is exempt. A backlog of resends reaches that state within one deadline, so it cannot sustain a limit. The same script has 21 late and 152 refused, and both scripts of HD1 pass. At 1.5 times the capacity, 17 of 361 accepted requests were late on a busy host instead of 66 of 448, and 26 of 169 on one so short of CPU that grants expired.
- **Failed attempt.** Using the time left at the leader, without the flag, failed five tests of the lateness limit: it also exempts requests that a slow leader reads late.
- **Cost.** A resend with a little time left counts against its stream again.
- **Test.** `TestSlowUploadsThatEndLateLimitTheirStream`.
