# OF15: a registered cell whose machines are lost blocks additions at other addresses (open)

**Found by** the operator tester, as a lead. `cell add` registers a cell, whose nodes are lost before it has keys. `cell init` with other addresses then fails with "exists already". The cluster keeps serving.

**Cause.** The registration holds the addresses, and no command changes or removes it.

**Remedy.** Give the new machines the registered addresses, and repeat from `cell init`.

**Not attempted.** Replacing the registration. The command cannot tell a lost cell from one that is cut off, and running gateways and dispatchers keep dialing the first addresses, so two logs could act as one cell. A safe fix needs an identity per registration, and a feature level.

**Test.** `operator/lost_registered_cell_blocks_addition.py`, an expected failure.
