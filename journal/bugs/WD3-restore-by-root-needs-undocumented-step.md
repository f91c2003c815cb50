# WD3: a restore by root needed an undocumented step

- **Found by** a tester of the fixes.
- **Symptom:** `vireo restore` as root refused an empty store directory of root with mode 1777 or 2770. It worked after the command that it printed.
- **Cause:** Such a directory does not show the nodes' user, so the refusal is intended. docs/uploads.md omitted it.
- **Fix:** docs/uploads.md states the step. No code changed, so there is no new test.
