# Erasure in a versioned bucket

**Problem.** With S3's versioning, enabled or suspended, `DeleteObject` only adds a delete marker. The sweep no longer listed the object, and its content stayed for good.

| option | result |
| --- | --- |
| refuse a versioned bucket | S3 replication needs versioning, and the manual advises a replica. Versioning can also be turned on later |
| always list and delete versions | Every deployment would need two more permissions, and some compatible servers lack these calls |
| ask `GetBucketVersioning` | One more permission for every deployment, and no answer without it |
| delete, and erase the versions if the response names a marker | A crash in between hides the object from every later sweep, as do the markers of earlier releases |
| **that, and from then on list versions too** | Chosen. Each sweep also deletes a key that never exists, so a new leader learns of the versioning without an expired object |

A process remembers that a bucket is versioned, since none becomes unversioned again. It then deletes only by version ID. Otherwise each sweep without
`s3:DeleteObjectVersion` would add a marker to each expired object. The cost is that a lifecycle rule for noncurrent versions no longer removes them in that state.

**Tests,** against SeaweedFS 4.18: `TestDeletionErasesEveryVersion`, `TestVersionedBucketWithoutPermissionsIsRefused` and `TestExpiredDocumentLeavesAVersionedBucket`.
All three fail if the marker in the response is ignored. `TestListingOfAVersionedBucketCoversEveryPage` uses a mock. Amazon S3 itself has not been run.

**Wrong guess.** Writes through the tests' denying proxy hung, and I blamed the proxy. SeaweedFS holds its second write until 15 s after its start.
