# WF3: after a gateway's pause, a revoked admin token's calls took effect

**Found by** the tester of [CF3's fix](CF3-paused-gateway-uses-old-chain.md): 273 of 360 sinks were removed.

**Cause.** The gateway forwarded a control call before it had read the revocation from its socket.

**Fix.** While a leader is linked and the chain is unconfirmed, the call waits for up to 500 ms. It is then authenticated again.
The first version also delayed `Get` methods, but commands give those as little as 1 s, so they could have failed on slow links.

**Cost and limits.** Above a round trip of 300 ms, the other control calls take up to 500 ms longer. The wait is bounded so that operators can work on such a link:
a revocation that reaches the gateway only after it does not stop the call. A `Get` method is forwarded at once, and ends when the revocation is read.

**Test.** `TestControlCallWaitsForAConfirmedChainAndTestsItsTokenAgain`.
