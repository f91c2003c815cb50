# C14: behind the documented nginx, one team's long waits gave every team 502

**Found.** By the clients tester, with waits of over 60 s.

**Cause.** nginx counts a read timeout as a failure of the gateway.

**Fix.** The documented read timeouts exceed the longest wait. [C10](C10-documented-nginx-fails.md) has the attempts and the cost.

**Test.** `TestDocumentedNginxServesBothProtocolsAndLongWaits`.
