# PG3: the PostgreSQL sink's rows of two parts differ only in their offset

**Found by.** The independent check of [split and join](../parts.md).

**Symptom.** Each effect was stored once, but a trigger that upserts by request and stage would keep one page of a scan.

**Fix.** New tables have `part_index`. The sink does not alter an existing table, which its role may not own. It looks for the column in each batch that has a part, so the column can be added while it runs.

**Test.** `TestPostgresSinkStoresEachPartOnceWithItsIndex`.
