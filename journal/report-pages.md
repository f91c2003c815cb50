# What a report's page says first

**Problem.** The page of `bench` was built from the part of the report that the simulator shares, and faults and warnings were in the other
part. So it showed neither, and an invalid run read "holds". The batch size chart was empty, because only the simulator recorded batch sizes.
The page of `plan` had its answer below seven charts.

**Choice.** Faults and warnings moved into the shared report, and one function words the verdict for the text and the page. The
alternative, a second page for `bench`, would have left the simulator without recovery times. Batch sizes come from each outcome's stage
timings, through the history, so `vireo check` shows them too.

**What the pages showed.** In `chaos`, a paused worker had a recovery time of 0 ms, yet the chart had a dip two seconds later: the
time is that of the first good second. Redefining it would have changed every published figure, so each fault also shows the worst second before the next.
A timeline step without requests counted as recovered, which would hide an outage of sparse traffic.

With `--spare`, the charts are of the fleet without spares. Simulating the larger fleet would have made the tables agree, but
hidden how close the needed replicas are to their limit. The fleet table has both counts, and every caption says which it shows.
