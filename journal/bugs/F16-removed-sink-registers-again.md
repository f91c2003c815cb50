# F16: a removed webhook sink registers itself again

**Found by** the connectors tester, with `connectors/removed_webhook_sink_registers_again`.

**Cause.** The removal let the feed drop the sink's backlog. The sink took the resulting `OUT_OF_RANGE` for a second process that had moved on, and
started again with a registration. An acknowledgement with rejections also gave `OUT_OF_RANGE` instead of `NOT_FOUND`.

**Fix.** A process registers once; after `OUT_OF_RANGE` it reads the status, and exits if the sink is gone. The acknowledgement checks the sink first.
The PostgreSQL sink already registered only once.

**Test.** `TestRemovedSinkGetsNotFoundWhenItParks` and `TestRemovedSinkDoesNotRegisterAgain`.
