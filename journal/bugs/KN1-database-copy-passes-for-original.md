# KN1: two kinds of database copy pass for the original (open)

**Found** as what remains of [PC11](PC11-cloned-database-shares-sink.md): a copy at the original's address, and a copy of a cleanly stopped server's files.

**Why no rule can tell them apart.** A server stops, and a process starts from the same bytes, at the same or another address. Its sink reports.

1. In one history that is a restart or a move, and no other server will ever need the effects. The cell must release them, or its disks fill.
2. In another it is a copy, and the original returns later.

Until the original returns, the database, the sink and the cell have seen the same in both, since every token that a sink could store is copied too. The original may return after any delay.
A rule that releases in the first history, after whatever time, therefore releases in the second. Only the operator knows which one it is.

**Failed attempt.** The one safe rule makes every start of a server a new instance. With `findInstance` reduced to that, `TestRestartedServerStaysOneInstance` shows the result: after an orderly restart, the old instance stays at offset 2
while the server continues at 4. Every restart of PostgreSQL would then keep all later effects until `vireo sink unbind`, and an unattended cell would end by refusing all requests. It was not kept.

**What holds.** The effects stay for their retention in any case. An original that returns later exits and names the gap, and a copy's sink with its own `--name` releases nothing.
