# NLA3: former members with their own `topology.json` run an added cell's keys again (open)

**Found by.** The tester of the later fixes.

**Symptom.** 16 of 16 ran twice at an `at_most_once` stage after a return. It is the rest of NOP3.

**Cause.** `CountUnseenAdditions` reads only the node's own file, which knows neither the recovery nor the cell. A gateway whose file knows both serves the cell regardless.

**Fix.** None in the code, and none was attempted. The steps of the return now say to copy the current file. A fix would have a gateway or an added cell refuse a leader whose file lists fewer cells in another listing history.

**Tests.** `operations/return_with_former_topology_reruns_keys.py`, an expected failure.
