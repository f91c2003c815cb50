# PAR8: a retry succeeded without a transactional effect of its route

**Found.** By the parts tester: 20 of 20 retries lacked their effect.

**Cause.** The worker ran on after a forbidden effect. The dispatcher failed the item there and dropped the later effects, but resumed it at a later stage that had failed too.

**Fix.** The worker ends the item at the forbidden effect. A dispatcher refuses a result that has run past one.

**Tests.** `TestMachinesAndSingleStageWorkersLogTheSame`. `TestForbiddenEffectFailsItsMember` and `TestResultWithoutAResumePointCommitsNothing` replace `TestMemberAfterAForbiddenEffectCommitsNothing`, whose result is now malformed.

**Cost.** None.
