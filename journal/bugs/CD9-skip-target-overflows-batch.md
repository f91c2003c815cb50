# CD9: `skip_to` made a full `at_most_once` batch overflow

- **Found by** the clients tester.
- **Symptom:** The last of 192 outputs of 256 KiB ended as `effect_unknown`.
- **Cause:** They fill the limit exactly, and skip targets count too. So does the marker of an escaped output.
- **Fix:** The limit has 64 KiB of slack, out of the frame's spare 16 MiB.
- **Cost:** None.
- **Test:** `TestLargestAtMostOnceBatchFitsWithSkipTargetsAndEscapedOutputs`.
