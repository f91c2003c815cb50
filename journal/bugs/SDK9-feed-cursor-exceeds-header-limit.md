# SDK9: the gateway returned a feed cursor that it could not receive

**Found by** the tester of the clients and connectors. On a feed with 3,500 expired ranges, a new reader's cursor had 31,762 bytes.

**Cause.** The cursor listed every range that had expired before the reader's start, so that those give no 410.

**Fix.** It lists four, and of the others only their span and the number of their offsets. A reader that passes more expired offsets there gets 410.

**Cost.** Within that span, a loss is reported when the count runs out, at the span's end at the latest, and with the offsets of that range.

**Test.** `TestCursorOfAFeedWithManyExpiredRangesIsShort`, `TestReaderIsToldOnlyOfRangesThatExpireAfterItsStart`.
