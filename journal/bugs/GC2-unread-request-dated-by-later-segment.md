# GC2: pipelined requests beyond the first 4 KiB got `late: false` 2 s into a deadline of 500 ms

**Found.** By the tester of the VC1 fix: 30 requests in one write, and one more 1.8 s later. 21 of 34 results had the wrong flag.

**Cause.** If one segment had arrived since the previous request, a read took the kernel's timestamp as exact. But older data was
still unread, and the kernel gives that the timestamp of the new segment.

**Fix.** The timestamp is exact only if all bytes of the earlier segments had been read. The tester's script then gives 0 of 28.

**Cost.** None.

**Test.** `TestUnreadRequestIsNotDatedByALaterSegment`.
