# OF2: a cell that was recovered at a new address never served

**Found by** the tester of the operator's tools. The node led, but no gateway kept a link to it, so `member replace` could not record the address.

**Cause.** The leader announced only the stored addresses, and a gateway closes the links to all others.

**Fix.** A node that is the only voter also announces its address in its own `topology.json`. `vireo member replace NAME NAME ADDRESS` then works.

**Rejected.** A flag of `recover`, since the default would still fail. Keeping every link over which a leader was announced, which changes how all clusters treat aliases.

**Cost.** Until the address is recorded, `member status` also asks the old one.

**Test.** `TestRecoveredNodeAnnouncesItsNewAddress`.
