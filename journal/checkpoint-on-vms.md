# The checkpoint's legs on shared VMs

**Question, written before the machines were borrowed.** Where does a 150 ms request of `reference` spend its time on shared VMs today, leg by leg, above all between the end of `redact` and the start of `index`?
One machine cannot say, since its processes all stall together and its packets cost a tenth as much. The simulator holds at 720 slots, where the VMs never have.

The plan is four traced runs on 720 sleeping slots and 78 platform cores, alternating 2752578e and cc425922 on two new seeds, for at most 30 core-hours.
A trace of one request in 64 does not show who shares a batch, so a fifth run lists the members of each batch and each entry.
