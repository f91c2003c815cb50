# LC5: the PostgreSQL sink exits when its database is dropped for a restore

**Found.** As a tester's lead, which a developer reproduced: the sink exits with SQLSTATE 3D000.

**Left as it is.** Waiting would be worse. A dump restores tables, rows and keys before triggers. A sink that ran between those steps stored its effect, and the trigger never saw it.
No query tells that a restore has finished, so the exit leaves that to the operator. The manual now says so.
