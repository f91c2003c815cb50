# Copies of a sink's database

**Problem.** A clone keeps PostgreSQL's system identifier, so its sink released effects that the original lacked ([PC11](bugs/PC11-cloned-database-shares-sink.md)). A promoted standby is the same kind of copy, and must continue.

Both are safe if each server has its own offset, and the sink's is the lowest. The cost is a feed that grows after each failover until an operator releases the old server. So the identity must not change in routine operation.

| identity | restart | new address | crash | running copy | offline copy |
| --- | --- | --- | --- | --- | --- |
| timeline | same | same | same | missed unless promoted; two promotions can get one number | missed |
| timeline, address and port | same | **changes** | same | found, unless behind equal local poolers | found |
| a token in an unlogged table | same | same | **changes** | found | missed |
| `pg_stat_archiver.stats_reset` | same | same | **changes** | found | missed |
| chosen: that time, or else the address | same | same | same | found | found once the original reports |

The unlogged table needs a `CREATE` privilege that upgraded sinks may lack. The statistics behave the same way, and need none. `pg_stat_reset_shared` changes the ID, and the address then recognizes the server.

The address joins the server's own with the one that the sink has dialled, and the sink's host name if that is loopback, because a false match loses effects and a false difference only raises an alert.
An offline copy has the ID of its original. The process's start time tells them apart once the earlier process reports after the later one.

The sink reads the offset and the identity in one transaction. Remembering the offset from the last insert would credit a new server with what the old one stored.

Sixteen instances bound the state. Refusing the next would stop the sink at a failover, and dropping one would release its effects, so the two lowest merge into one that only `unbind` moves.

## What identifies a table and an instance

A table is identified by its name, its database and the server's system identifier, which a failover keeps.

| event | instance |
| --- | --- |
| an orderly restart, also at a new address; another pooler | the same |
| a crash, after which the server returns at its address | the same |
| a promoted standby; a base backup or disk snapshot at another address; a crash and a new address | a new one |
