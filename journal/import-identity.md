# What an import identifies, and by what

## Problem

Testers found thirteen ways in which `vireo import` reported success for content that had not run, or ran content twice. All had one cause: it knew a cluster and a source by a path, and a document by its key.

## Choice

| thing | identified by | rejected |
| --- | --- | --- |
| cluster | the ID that gateways now send in `ClusterLayout`, with the restore ID or the location | its location: a new cluster can have the old one, and one cluster has many |
| request | its request ID; while that is unknown, a resend that only looks the key up and so compares the content | a read by key, which finds a later request |
| content | a 128-bit digest of payload, type, size and options | size and time alone, which a copy changes; the digest alone, which reads every file in each run. A stamp of inode, size, mtime and ctime says when to read |
| source | its path, or if that is gone a majority of shared keys and the digests of 64 random documents | a flag for `resume`: the default would still have run a moved source twice |

Changed content is reported and not run, unless `--resubmit changed` asks for it. Running it once the key has expired would repeat every document after a corrected `--type`.
The mark is a flag beside the state, so restoring the file restores the outcome, and a cancel still reaches the earlier request.

`TestImportReportsSuccessOnlyForContentThatHasRunOnce` changes the source, the manifest, the location, the cluster and its keys at random between runs.

## Costs

- A record has 64 bytes in place of 8, on disk and in memory. `states` is converted to `records`, after which release 2752578e reports the import as damaged.
- A run that has files to submit starts a second later, and each run opens every sent file once. An upload reads its file twice.
- A document in doubt whose file is gone or changed stays `unknown`, and `cancel` fails while its key has an unfinished request. Before, any request under its key was taken for it.

## What it cannot recognize

- State from 2752578e has no IDs or digests. It takes the first cluster and the first request that it meets, notices changed rows but not changed files, cannot compare a row whose former file is gone, and is not found at another path.
- Two sources that both exist are two imports. Only the stream's `retention` joins their equal documents.
- A source whose directory has another name has other default keys. Pass the former `--key-prefix`.
