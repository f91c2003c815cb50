# CA2: Python abandoned an upload that took over 5 s to store

**Found.** By a clients tester.

**Cause.** The gateway is silent while it stores, and every attempt had the same timeout.

**Fix.** Each upload that times out gets four times as long. Heartbeats as in gRPC would need 1xx responses, which some proxies take for the answer.

**Cost.** Such an upload is sent twice, or three times beyond 20 s.

**Tests.** `test_upload_that_is_slow_to_store_gets_more_time`.
