# X3: a quoted key was read at the leader before a refusal

**Found.** By comparing the documents, which promise a refusal without a round trip.

**Cause.** The gateway first looked for a request that is stored under the key with its quotes, and only then asked its gate. In an overload each refusal cost the leader a read and a quorum a round trip.

**Fix.** The gate decides first. A refused attempt adds nothing, so it needs no lookup.

**Cost.** A repeat of a key that is stored with its quotes spends credit twice. An upload, whose admission follows its transfer, is still read first.

**Test.** `TestQuotedKeyIsRefusedWithoutARead`.
