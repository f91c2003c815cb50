# RG3: a malformed page token was answered as an outage

**Found by.** The independent check of retries.

**Symptom.** `page_token=next` got 503 "cell 40428: ...; repeat the call", so a caller that follows the API repeats it until its timeout.

**Cause.** Any base64 text of two bytes or more was read as a cell and a position.

**Fix.** The gateway checks the length and the cell, and answers `invalid_request`.

**Test.** `TestPageTokenOfAnAbsentCellIsInvalid`.
