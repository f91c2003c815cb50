# SCH1: changing a stream's deadline got another stream's reserved requests refused

- **Found by** the scheduling tester.
- **Symptom:** After a stream with a backlog went from 60 to 120 s, a stream of 1 s was refused entirely for 31 s.
- **Cause:** The change removed the class of 60 s. The queued requests kept that deadline, and counted in the next tighter class. Lowering a deadline did the same.
- **Fix:** A class in use that the chain no longer has stays, as an added class, until its requests are due.
- **Test:** `TestBacklogKeepsItsClassWhenItsStreamsDeadlineChanges`, in both directions.
- **Cost:** One more row in the tables for that time.
