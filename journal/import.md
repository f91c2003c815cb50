# Imports and bulk submissions

## Problem

A backfill needed a submitter of the team's own. Keys make a restart safe only within the stream's `retention`, 24 h by default, while a background deadline can be seven days.
Python sent 220 requests/s from one thread, since each call waits for a commit.

## Bulk submissions

| question | choice | rejected |
| --- | --- | --- |
| the times of an attempt | the headers and `elapsed_ms` of a single submission, for the whole call. The SDKs group requests whose times are equal | times for each request: a second parser, and the SDKs could not add the connect time to a body |
| the SDKs' resends | one existing `Call` for each request, fed with its part of the response | a second state machine |
| the gateway's wait | `waitForReply` in a goroutine for each request | a responder for many calls, which would repeat the logic of revocation and draining |
| a finished key | `accepted`, with `duplicate` | its outcome: up to 256 MiB in one response, and a late verdict for each |

## The state of an import

It is on the client's disk: a list, and a record for each document (8 bytes at first, now 64) that are overwritten in place. A document's first-sent time is synced before its attempt, with one sync for all that wait.
The rejected options were reasoned about, not measured:

- Keys alone run a document again once its key has expired.
- An append-only log grows for as long as a full or paused stream refuses, since each repetition needs a new first-sent time.
- An import that the cluster knows would give pause and cancel by one record. It needs a new index in the store and a format change.
- A window of unfinished documents would make a pause stop the work too. It hides the backlog from the autoscaler, and needs the command to stay alive.

`unknown` and `expired` were one state at first. Resubmitting a few documents in doubt would then have repeated every accepted one whose outcome nobody had read.

## Measured

On a machine that others loaded too (load average 90 to 280 on 32 cores), with one cell and a directory as the object store.

| change | before | after |
| --- | --- | --- |
| 1,000 files of 400 kB: up to 32 uploads at once by size, in place of 4 | 4.68, 3.81, 3.87 s | 1.90, 1.55, 1.50 s |
| cancelling a backlog of a million from its tail, in place of its head (one run each) | 2,600/s | 9,000/s, and 18,000/s at best |

**Wrong guess:** that a cancellation from the head would stay ahead of the workers. A started request takes 0.1 s and more to cancel, and the leader refills its window from the head as fast as it empties.

A million references from a CSV file were accepted in 14.6 s, with 536 MB resident and 39 MB of state.
An import of 100,000 files was killed ten times, all log nodes twice and both gateways once. Every document succeeded, and the stage saw each once.

Of 108 variants of three manifests, three ordinary forms were rejected: lines that end in CR, decomposed accents in paths, and sizes with an exponent. They now work.

## What is still wrong

- A pause holds accepted documents only by pausing their whole stream.
- A cancellation is one call for each document, so the head of a large backlog runs meanwhile.
- See [import-identity.md](import-identity.md) for what an import cannot recognize.

## Rates

These are the times until the last accept in three runs, on 16 busy cores that also ran the cluster: one cell, with a directory as its object store.

| source | time | rate at the median |
| --- | --- | --- |
| 100,000 files of 2 kB | 3.2 to 5.2 s | 25,000 files/s |
| 2,000 files of 200 kB | 3.8 to 4.7 s | 100 MB/s, each byte on three log nodes |
| 1,000 files of 400 kB | 2.4 to 4.9 s | 160 MB/s |
| 4 files of 200 MiB | 1.5 to 1.8 s | 490 MB/s |

One Python thread submits about 11,000 requests/s in bulk, and 170 with single calls. An import has at most 2,048 documents in doubt at once.

## An independent test of Python's bulk submissions

600 requests of 100 kB take 20 bodies. The gateway failed 0.6 s into the call, once for each client. No request ran twice, and every accepted one ran.

| gateway | before | after |
| --- | --- | --- |
| killed | all accepted, in 4.3 and 4.6 s | not repeated |
| stopped with SIGSTOP | 135 and 228 `unknown`, after 60 s | all accepted, in 6.7 and 7.0 s |

Each request had chosen its gateway when the call began, so every body waited 5 s for the silent one. They now share the choice, as in TypeScript.
Of 28 odd inputs, a field of the wrong type, such as a number as an option's value, made the gateway reject the whole body, under an index within that body. It now raises before anything is sent.

**Open (BU1).** With one other unfinished request in the cell, 739 of 1,000 background requests of 3 kB were refused, because a grant then allows 1 MiB and a call spends it at once.
The gateway could wait for further grants, but would then refuse later than in 10 ms, and count refusals that no client sees. That was built as 25b5bda3 and reverted: the script passed, but a call that was refused after all took up to 2 s.
