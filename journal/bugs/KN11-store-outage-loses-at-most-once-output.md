# KN11: an outage of the store fails an `at_most_once` request whose handler has succeeded (open)

**Found.** A documented limit: a large output waits for the store only until the stage's `timeout`.

**Cause.** The output exists only in the worker's memory, and a slot holds at most five such batches.

**Failed attempt.** Without the time limit no output was lost. But the fifth batch then blocked its slot, which took no further batch in 20 s. With the limit, a small request behind six large ones succeeded after 2 s.
That would break "small requests continue" for every stream of the stage, and a drain would never end.

**Why it is open.** An output's size is unknown until its handler has had its effect. So in a long outage, a worker with bounded space must either stop starting handlers or drop outputs.
The bound could be far higher with a spool on the worker's disk, and results sent for each item, so that small ones do not wait with their batch. Neither was built.

**Workaround.** A longer `timeout`, or a hold of the stage during the outage.
