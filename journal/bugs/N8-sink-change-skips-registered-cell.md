# N8: `sink remove` and `unbind` skip a registered cell

**Found by** the tester of known issues, with `known/sink_change_skips_registered_cell`.

**Cause.** `cell add` copies the sinks before it activates the cell, and the sink commands visited only active cells.

**Fix.** They also visit the cell after the last active one, unless the gateway knows of none.

**Rejected.** Letting `cell add` remove what cell 0 lacks would, when repeated, remove a consumer that registered in the new cell alone.

**Cost.** While a registered cell is down, the sink commands do their work in the others and then exit with an error.

**Test.** `TestSinkIsRemovedFromACellWhoseAdditionWasInterrupted`.
