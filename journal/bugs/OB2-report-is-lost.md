# OB2: the report is lost, and no fix is confirmed

**Found by** the tester of the operator's tools who reported OB1 to OB8.

Neither its description nor its script was kept, and no commit, test or other entry names it. So its symptom and cause are unknown, and it must not be
counted as fixed. It may have been a duplicate, as OB4 and OB6 were, but nothing shows that.

**Retest,** at wire version 4, by a model that wrote none of these commands. One cluster of two cells had an `at_most_once` and a `transactional` stage, a directory store and a webhook sink.
Three clients sent about 70 requests/s, a tenth of them uploads. It went through: a kill of 6f4d295 and the upgrade; a rolling restart by `--safe-to-stop`; a wiped member;
`member replace`, interrupted and cancelled, and then completed; `token create` and `revoke`; an added stream and stage; `cell add`; the kill of a cell, a restart of two members and `member resume`;
`recover` of cell 0 while idle; and two successive backups and restores into an emptied store.

After each step, every accepted key and up to 400 finished ones were read. In two runs of about 3,000 requests, no outcome was lost or changed, no stage ran twice, and every webhook arrived.
The run did not cover the PostgreSQL sink, `certificates` or the chart.

**Found.** After the cell's outage of 2 s, `vireo explain` said that a request had spent 29.9 s outside the stages. The leader recorded its deadline as its latency, to count it as late.
It now records the measured latency and the flag apart: `TestRequestThatAnOutageMadeLateKeepsItsMeasuredLatency`. Whether that was OB2 cannot be known.
