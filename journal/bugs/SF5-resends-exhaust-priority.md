# SF5: another stream's resends exhausted the priority of resends

- **Found by** the tester of YD1's fix, which caused it. 11 of 40 resends stayed `unknown` for over 5 s.
- **Cause:** The budget was charged for resends that needed no priority.
- **Fix:** It is charged only if the backlog would have refused a first attempt.
- **Cost:** One more backlog test per resend.
- **Limit:** Overloaded streams of one gateway and cell still share the budget.
- **Test:** `TestResendsThatNeedNoPriorityUseNoBudget`.
