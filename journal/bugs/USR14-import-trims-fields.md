# USR14: CSV fields lost their spaces, even in quotes

**Found by.** The tester who followed the user documentation.

**Symptom.** `" invoice.pdf"` was left out as a repetition, and a payload arrived trimmed and with LF.

**Cause.** Every field was trimmed, and `encoding/csv` changes line ends.

**Fix.** Fields are restored from the raw lines. Unquoted spaces count if the file exists, or for a payload if the header is not padded.

**Tests.** `TestManifestKeepsSpacesAndLineEndsThatAreContent`; `TestStateOfRelease2752578eContinues` shows that a row whose default key changes by this is `changed`, and does not run again.
