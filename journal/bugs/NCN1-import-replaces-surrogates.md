# NCN1: a JSON manifest lost a document to unpaired surrogates

**Found by.** The tester of the clients and connectors.

**Symptom.** Two payloads that differed only in escapes such as `\udcfc` became one document with U+FFFD, and the import succeeded. Release 2752578e does the same.

**Cause.** `encoding/json` replaces them without an error. SDK7's check covered only bulk calls.

**Fix.** The same check rejects the row, unless the escape is in an ignored field.

**Tests.** `TestBadManifestNamesItsLineAndCause`.
