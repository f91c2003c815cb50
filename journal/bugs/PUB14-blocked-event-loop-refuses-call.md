# PUB14: a blocked Node.js event loop turned calls into refusals

**Found by** the tester of the public interfaces. After 6 s of synchronous work, 20 of 20 calls to an idle cluster were `refused`.

**Cause.** Node.js runs timers before I/O, so the attempt's timeout fired before the event of its connection.

**Fix.** When the timeout fires, it is extended once by the time in which the event loop was busy. Python resends after a timeout.

**Cost.** A process whose event loop is never idle takes twice as long to leave a silent gateway.

**Test.** That of [PUB9](PUB9-blocked-event-loop-extends-deadline.md).
