# The design review

The code and the documents were model-reviewed after the first release (52fbae6), by a model that had written neither.

## Method

- Read in full: the commands, the leader, the local cluster, the checker, reports, workloads and the smaller packages.
  Read in part: the gateway, the scheduler, admission, the load generator and the audit. [A second review](#the-second-review)
  read the Raft log, the ledger, the predictor, the simulator and the Python package.
- `deadcode -test ./...`, a duplicate finder, and scripts that list functions without a verb, names that only tests use, and
  names in comments that no longer exist.
- Followed the README, the tutorial and the operations guide in a fresh clone, and made about 60 mistakes that a user would make.

`deadcode` found nothing, and the duplicate finder almost nothing outside generated code. Every real duplicate was under six
lines, or the same rule in other words, so only reading found it. The wrong results were found by using the commands.

## Findings

| finding | change |
| --- | --- |
| `VIREO_URL` overrode `--cluster`, so `config apply --cluster DIR` could change another cluster | the flag wins |
| `submit` and `get` always printed `"duplicate": false` | fixed |
| A stage's `command` in `cluster.json` needed the right working directory | the command includes it |
| 13 copies of an error check under three names, and 7 polling loops, in tests | `require.NoError` and `internal/testwait`: 183 lines fewer |
| Three packages for the operator's calls | `internal/control` |
| The rule for which host needs no TLS was written four times, the comparison of two chains and the effect modes twice | once each |
| Required flags were declared in three ways, and a missing argument gave `accepts 3 arg(s), received 1` | one way, and the usage line |
| The leader's rules were tested only by whole clusters under random faults | eight tests through its links, which take 0.5 s and cover 66% of the package. Seven deliberate faults were each caught |
| On `demo` at 30 replicas, one stream at four times its rate makes a 150 ms stream about a fifth late for 2 to 3 s, in the simulator on three seeds | not fixed; stated as a limit of P2 |
| The documents cite tests, packages and headings by name, unchecked | `internal/lint` checks them |

Kept on purpose: the checker repeats the simulated stages' format and the comparison of request IDs, because it must share
no logic with the system. `slot`, `grpccodec` and `answerjson` are under 100 lines, but each has several importers that
should not import one another.

## The test of planned changes

It required 99% on time during each change, and no failure. On two busy cores it failed one run of ten, in which an election
that no step had asked for refused six requests and failed one. With the whole process tree stopped for 400 ms every 2 to
4 s, all five scenarios failed. Those refusals are correct: a gateway's credit lasts 200 ms.

| option | verdict |
| --- | --- |
| Skip every check of cost after a stall | tried before, and removed: it hid failed requests |
| Repeat a disturbed run | rejected: it would hide a fault that occurs only sometimes |
| Leave out the seconds around each measured stall | tried. It passed five runs of six under the 400 ms stalls, but failed under steady CPU starvation, where a handover outlasts the credit although no single stall is long |
| Judge the 99% only if the load generator kept up and no election was unplanned; excuse only the failures that were in flight at an unplanned election | chosen |

The safety checks cover every request of every run. The test still fails when the handover is removed, or when workers are
killed instead of drained. Its blind spots were refusals on an overloaded machine, and a change that itself causes an
election without stopping the leader. [The audit](audit.md#two-changed-tests) closed the second, and made the first a skip.

Not every failure was the machine's. Tracing the refusals showed that admission refused reserved traffic just after the cost
model became warm: gateways already charged 7 ms a request, while the leader still sized their credit from cold samples,
at 0.5 to 3 ms. Cold samples are now left out of a stream's cost.

## The second review

Another model read every line of the Raft log, the ledger, the record store, the predictor, the simulator and the Python package, and
the code changed from 52fbae6 to 0e1ae36. Its faults of behaviour are in [the library review](library-review.md#faults).

`deadcode`, with and without tests, again found nothing, and the duplicate finder only generated code and imports. Reading found
four directory syncs, three CPU clocks, two accept loops and two queue-backed listeners; each now exists once. A one-line conversion
from microseconds remains in five packages, because sharing it would add a dependency to each.

### Tests that could not fail

The ledger's twin test passed with a `Restore` that did nothing, and its header fuzzer omitted a field. Of 30 deliberate faults in the Raft
log, the ledger and the record store, those packages' tests caught 17. Three were simple omissions: a lost clock that a restart forgets,
an acknowledgement past the feed's end, and a truncated segment. The other ten needed a sequence that neither the seeded simulation nor the
concurrent tests reach, or that a second guard hides. Each now has a deterministic test, which was run with the fault and fails. None was dead code.

| removed | what then happens | test |
| --- | --- | --- |
| raising the term for a snapshot | The follower acknowledges the snapshot's index to a deposed leader, which has another entry there | `TestSnapshotIsNotAcknowledgedToAnEarlierLeader` |
| refusing a learner whose commit the log lacks | A node that applied other entries is admitted | `TestLearnerIsAdmittedOnlyIfTheLogHoldsItsCommittedEntry` |
| the sync when the log opens, of the segment or of the directory | A frame that the node has read, and may acknowledge, is gone after a power loss | `TestFrameThatOpenReturnsSurvivesAPowerLoss` |
| a voter's check of the restart floor | Only the candidate's own check protects the adopted log | `TestCandidateBelowTheRestartFloorGetsNoVote` |
| dropping proposals during a leadership transfer | Raft drops them too, but the leader takes that for a full log and resigns, which aborts the transfer | `TestProposalDuringATransferIsDroppedAndTheTransferContinues` |
| either half of the condition for `Entry.Live` | An old entry counts as a reading of the leader's clock | `TestEntryIsLiveOnlyIfItsOwnLeaderSentItBeforeItsCommit` |
| the check that Pebble is not behind the state file | The ledger opens without its newest tables | `TestTablesThatAreOlderThanTheStateFileAreRefused` |
| the limit on sinks | A 65th is registered | `TestSinkAboveTheLimitIsRegisteredOnlyAfterARemoval` |
| keeping an expired run while it is merged | The merge fails on a missing file | `TestRunsThatExpireDuringTheirMergeAreRemovedAfterIt` |
| repeating a lookup after a removal | The lookup fails on a missing file | `TestLookupFindsARecordWhoseRunAMergeRemovesMeanwhile` |

Two techniques replaced chance. The Raft tests drive a single replica, and supply each message of its peers. The record store's tests make the
concurrent call from a file system hook, just before a run is opened.

### Tests on a busy machine

Each of these failed because a fixed time raced with work whose duration depends on the machine.

| test | cause | change |
| --- | --- | --- |
| planned changes | The load ended before the procedure; the added stream started on a timer; a failure was matched to an election by a 2 s window | The load continues until the procedure is done; the stream starts once every gateway knows it; the request's term and lifetime decide |
| leader and worker killed | The load ended 3 s after the fault, whether or not the cell had recovered. Found by reading; it did not fail in 10 starved runs | The load continues until a later request is accepted |
| shards of a benchmark | The start time was fixed before the shards connected | They agree on it afterwards |
| the Go example | The cluster was reported ready while a gateway still held a grant that refuses: 1 of 40 starts | The start waits for the next grants: 0 of 120 |
| the gateway's | A stall of 150 ms expired the fake cell's credit | The tests' clock omits stalls |

With five clusters on two cores beside 20 busy loops, the test of planned changes failed 35 of 50 scenarios at 0e1ae36, and 0 of 30 after d9ae7c9.
The others were skips, which remain: a load generator that lags cannot judge the 99%. Only in such a run, and only after a lag
of over 100 ms, does an election inside a leader's step now excuse a failure. The procedure may take up to two minutes longer than the load.

## The third review

A model that had written none of it read the production code that changed from 0e1ae36 to 08c9a23, including [the handover](handover.md), and the documents'
changes. Of the tests, it read only the handover's. It found no wrong result, and `deadcode` and the duplicate finder again found nothing.

| finding | change |
| --- | --- |
| The constant for a container's share of the heap reservation was declared and described, but never used. The linter counts a group of constants as used if one is; a script that lists names which occur once found it too | used |
| Two steps of the handover repeated three nested callbacks, and a worker computed the age of its held batches twice | once each |
| The ledger's list of methods for one goroutine named a removed method, and omitted `GetHandover` | corrected |
| A link was served inside the argument of a log call | a statement of its own |
| The scheduler reaches into the deadline policy by three type assertions, for the measurements and the surge protection | not changed |

Reading missed that two members which stop together kept handing over to each other (fixed in 000f74a).
