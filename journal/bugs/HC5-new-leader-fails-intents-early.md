# HC5: a new leader gave a paused dispatcher only 2 s

- **Found by:** the core tester (`new_leader_fails_intents_of_silent_dispatcher`).
- **Symptom:** The leader and the dispatcher paused for 3.5 s. An `at_most_once` request whose batch had succeeded ended as `effect_unknown`.
- **Cause:** The stage's timeout was added only for a host with a link to this leader, and a paused host never opens one.
- **Fix:** A nonce begins with 16 bits of a hash of its host's name. An intent of an earlier term gets the timeout while no connected host matches.
- **Rejected:** The timeout for every such intent, which would also delay the outcomes after a restart of the whole cell.
- **Cost:** If a dispatcher crashes with the leader and does not return, `effect_unknown` comes one timeout later.
  A first nonce has 47 random bits instead of 63.
- **First attempt:** The intents in the data of an earlier release matched no host and waited for the timeout, which failed
  `TestKilledClusterOfThePreviousReleaseOpensWhole`. The top bit now marks a nonce with a name, and the others get 2 s as before.
- **Test:** `TestIntentOfAnEarlierTermLastsForTheTimeoutUnlessItsHostGreets`.
