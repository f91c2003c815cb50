# KN24: `submit` in Python and TypeScript raised `not_found` for an accepted request

**Found by** the final audit, in which a request finished and expired during an outage. It was then listed as a limit.

**Cause.** Both SDKs passed on the error of their read. An error says that the call added nothing, but the request had run.

**Fix.** They return `accepted` with the error `not_found`, as Go and the command do, also if the key names a later request. A `get` still raises.

**Cost.** A program that caught the error now gets an answer.

**Test.** `test_request_whose_outcome_expires_unread_stays_accepted`, and its twin in `resend.test.ts`. Each SDK's test of a reused key expected the error before.
