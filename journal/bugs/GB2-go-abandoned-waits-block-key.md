# GB2: Go calls whose context had ended blocked every wait on their key

**Found.** By the tester of the request fixes, as H7 with the Go SDK: 1,024 polls with a timeout.

**Cause.** gRPC had no message that ends one call, so the fix of H7 covered only HTTP calls and closed streams.

**Fix.** `CallBatch.abandoned_tags`, sent each 200 ms. Both sides track only the calls that have joined another call's request, since only those count
against the limit.

**Tests.** `TestWaitOfTheSDKEndsWithItsContext`.
