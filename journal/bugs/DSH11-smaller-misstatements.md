# DSH11: smaller misstatements

**Found by.** The dashboard tester.

**Symptom.** A lookup named the slowest stage instead of the failed one. Streams above their reservation were listed for a handler's error. The filters survived a sign-out. A plan did not explain its rounding to machines. Fault rows lacked their parameters, replica time its unit, and 12 h read as 43,200,000.

**Cause.** Each was an omission in its text.

**Fix.** Each is stated, and overruns are listed only for a cause that depends on the load.

**Tests.** `TestExplanationCountsFailedPartsAndNamesTheFailedStage`, `TestHandlerErrorListsNoStreamAsAboveItsReservation`, `TestFaultTableNamesParametersAndTheMissesDuringEvents`, `TestDashboardInABrowser`. The plan's sentence and the unit have no test.
