# NCN2: the uploads of an import cut each other off, or used up each other's deadlines

**Found by.** The tester of the clients and connectors, as NCN2 and NCN3.

**Symptom.** At 1 Mbit/s no file of 1 MB arrived in 130 s. At 100 Mbit/s and a deadline of 2 s, a third of the files ended as `rejected`. Release 2752578e does the same.

**Cause.** 32 uploads always shared the link, and repeated together. The sixth `deadline_infeasible` was taken to be about the document.

**Fix.** The import starts with one upload, and allows one more for each accept. After any failure a document keeps its slots and repeats alone, as [USR8](USR8-import-repeats-refused-uploads.md) did for refusals. `overloaded` resets the count of infeasible attempts. The cases now have 6 files in 70 s, of a possible 8, and 160 of 160.

**Tests.** `TestUploadsThatShareANarrowLinkAllComplete`.

**Cost.** About five more round trips at the start. On a narrow link the concurrency grows until uploads fail again, which wasted a fifth of the bytes.

**Failed attempt.** Repeating alone, without the slow start, ran 3 files in 70 s: the first 32 uploads took the SDK's whole resend timeout to fail.
