# OPS12: the costs of an earlier release's groups shifted to other stages

- **Found by** the operations tester.
- **Symptom:** After a restore or an upgrade of a chain with a `group`, a reserved stream was `deadline_infeasible` for a second on an idle cluster.
- **Cause:** A model with one profile per group was discarded only while the chain named a group, which a configuration file removes.
- **Fix:** The model's own encoding version decides. Version 4 came after the last release with such profiles.
- **Test:** `TestModelOfGroupsIsDiscardedAlsoIfTheChainNamesNone`.
- **Cost:** A model of such a release also starts cold if a stage was added after it was logged.
