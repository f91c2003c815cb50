# OB2: the report is lost, and no fix is confirmed

**Found by** the tester of the operator's tools who reported OB1 to OB8.

Neither its description nor its script was kept, and no commit, test or other entry names it. So its symptom and cause are unknown, and it must not be
counted as fixed. It may have been a duplicate, as OB4 and OB6 were, but nothing shows that.
