# T11: Python reported an early refusal only after its upload

**Found.** By the lateness tester: 1.6 s for 8 MiB at 40 Mbit/s.

**Cause.** urllib3 writes the whole body before it reads.

**Fix.** The blocking client sends a large payload with `http.client`, and stops once a response begins.

**Cost.** Each upload of the blocking client opens a connection.

**Tests.** `test_refusal_ends_an_upload_that_the_gateway_does_not_read`.
