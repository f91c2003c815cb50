# One resume point for each item of a span

A span's result listed the inputs of failed stages apart from their items, as unencoded bytes. Nine bugs came from lists that disagreed, or from content that passed for an encoding.

Now an item ends at the last stage that it entered. Its effects are those of the earlier stages, and `resume_inputs` has that stage's input whenever the item failed there or the dispatcher may still reject its result.
A dispatcher closes the link of a worker whose result lacks that. The executor holds handlers' values in typed fields, and `EncodeOutput` is their only way into a result.

| how a value says what it is | result |
| --- | --- |
| a kind beside every input, in items, batches and leaders | Rejected unbuilt. About 60 uses would each have to copy two fields that can disagree |
| a tag before every output | Rejected unbuilt. It copies each output on the hot path |
| **keep the escape for content that begins with the marker, and encode only where a value leaves the executor** | Chosen. `FuzzOutputEncoding` checks that no content decodes as anything else. The log has a field for each case |

`TestMachinesAndSingleStageWorkersLogTheSame` runs a leader, a dispatcher and real executors in three fleets, with random results, sizes and marker contents. Each must log what a loop over the stages predicts.
Its first version had one cluster for 300 requests, and few of them ran in spans, because a stream with many failures stops those. It now checks their share.
