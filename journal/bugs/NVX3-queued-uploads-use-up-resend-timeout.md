# NVX3: uploads that waited in a bulk call's window used up its timeout

**Found by.** The tester of NVG2's fix, which caused it.

**Symptom.** After a second restart of the gateway, seven large uploads that were progressing all ended as `unknown`.

**Cause.** The window counted only answers as progress, and charged the queued calls for their whole wait.

**Fix.** A transfer's progress counts too, by the rule for a single call, and an upload's answer counts before it frees the window.

**Tests.** `TestQueuedUploadsAreNotChargedForTheProgressOfOthers`.

**Failed attempt.** Counting the progress only at the interruption left one of seven `unknown`: the end of the session can wake the queued calls first.
