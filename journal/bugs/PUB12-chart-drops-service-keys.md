# PUB12: the chart dropped a stage's `option_headers`

**Found by.** The tester of the public interfaces.

**Symptom.** Requests with `language=deu` succeeded in the service's default language.

**Cause.** The chart read none of the stage's keys that describe its service.

**Fix.** Workers with a `handlerURL` get them as flags. `headers` and `ready_url` belong to one address, so the chart fails unless the worker has its own.

**Tests.** `TestWorkersFollowTheServiceKeysOfTheirStage`.
