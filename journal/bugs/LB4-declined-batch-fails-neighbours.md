# LB4: a declined document failed the other requests of its batch

- **Found by:** a tester of the earlier fixes (`storage/declined_batch_fails_neighbours`).
- **Symptom:** A service answered `not_started` for every batch that held one document. Valid requests ended as `attempts_exhausted`.
- **Cause:** 441b842 isolated the requests of a declined batch, but only losses and hedges made isolated batches smaller. The same requests
  were declined together three times, and each used an attempt.
- **Fix:** A decline divides the batch size like a loss, and a request leaves its queue only after a decline of a batch that held no other.
- **Cost:** With a `max_batch` of 128 or more, such a document can take one or two further calls per round.
- **Test:** `TestNeighboursOfADeclinedDocumentUseNoAttempt`. 441b842 had also dropped the case of a later member that returns a bare
  `ErrNotStarted`. It is back as `TestTimeoutOrServiceErrorAffectsOnlyItsOwnItem/later_member_declines`, with the same statuses. It expects no
  error, since a replica that declines has stayed in its pool since that commit.
