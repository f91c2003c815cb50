# USR18: a link to a directory failed every run

**Found by.** The tester who followed the user documentation, and as PUB16 the tester of the public interfaces.

**Symptom.** It was `rejected`, although the manual leaves it out.

**Cause.** The listing took it for a document.

**Fix.** It is left out, with a note.

**Tests.** `TestEachEntryOfADirectoryIsSubmittedOrReported`.
