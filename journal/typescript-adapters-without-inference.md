# TypeScript adapters without inference

## The problem

The runner of the OpenAI Agents SDK calls `replaceHistoryWithCompaction(items, runContext)`, and says neither which run calls nor
what it has read. Release 0.4.0 reconstructed that from counters, asynchronous contexts, call IDs, and fingerprints that it wrote into a
`RunState` through two private methods. Each fix added a case, and one case deleted an acknowledged question without any fault: a run that
resumed in the `RunContext` of another paused run adopted that run's pause. The LangGraph saver likewise inferred the direction of a copy.

## Agents: the options

| Option | Result |
| --- | --- |
| Replace everything, as `MemorySession` does | Deletes concurrent items, and stores summaries of deleted history. |
| Append the summary, which the interface allows | Removes nothing, but the model never sees a concurrent item, and `getItems` differs from `MemorySession`. |
| Use the last read of the context | The runner reads again directly before it compacts, so that read includes what the model has not seen. |
| Keep a token in the `RunState` | Needs a private method, or a fake approval. It is lost with `contextStrategy: "replace"`. |
| Require an explicit token for every serialized run | Sound and smallest, but one caller in one process would fail where `MemorySession` works. |
| **Receipts, views and an optional token** | Chosen. |

Only the last was built. The others were rejected by reading `sessionPersistence.ts` of version 0.20.

The public interface `OpenAIResponsesCompactionOwnershipAwareSession` marks the read that starts a run, and passes a receipt with each of
its appends. The receipt is a *view*: the session's version, and the digests of what others have added since. Every write of a run is a
compare-and-swap on its view, which also keeps it from recreating a deleted session. A compaction gets no receipt, so it is accepted
only if its context has one view. `resumeToken` is a serialized view.

Call IDs remain in three checks, and never select among runs. An unanswered call shows that a run has paused, after which only a receipt or
the token identifies it. A compaction without a token is refused if its context has decided a stored call that has no result. The result of a run's own call, which an earlier attempt to resume
has stored, is not kept as another writer's item.

### What cannot be decided

- Two pauses share a `RunContext`, both have a rejection, and one state is serialized and resumed. Either run sends the same requests, so
  the compaction is refused. This was one of the three cases of the known issue `resumed-run-skips-compaction`.
- A failed run looks like a slow one. So a context that is reused after a failure compacts only if both runs have read the same history.
- A state that resumes in the `RunContext` object of another paused run sends the same requests as that run's live `RunState` after a
  rejection. Accepting them removed the other run's question, so both are refused now, and the live state needs its token too.
- A state that resumes in the object of a failed run sends the requests of that run's retry, and of any run that has not paused. These are
  accepted, because refusing them would refuse every compaction. Appending the summary and removing the items only at the next receipt
  would keep the bytes, but the runner would still hide them from the model. That was not built.

### Wrong guesses

- A deserialized state without a token first continued its client's last pause. An old state with a repeated call ID or a permanent decision
  then removed the question of a later run. That fallback is deleted, so every serialized run needs its token to compact after all.
- Only appends updated a run's view. A subclass that trimmed with `clearSession` and `addItems` lost the whole conversation, because its
  own deletion looked like another writer's. Removals now update the view too.
- The first check compared the *number* of decided calls. An earlier test showed that a finished run's pause then passed for another's.
- We expected the hidden items of a large replacement to need a new format. A chain of compare-and-swaps suffices, and is less code. A
  writer that never pauses can starve it.

## LangGraph

A checkpoint's position is its ID, preceded by the greater IDs that it must follow, so the order of the `put` calls does not matter.
We first deleted the creation times of overlapping runs too. That brought back [two](bug-fast-worker-clock-hides-completed-turn.md)
[bugs](bug-stopped-run-with-fast-clock-hides-next-turn.md), so they stay. The old rules remain as a decoder of old records, which is why
the saver did not get shorter.

The differential test failed for 14 of its first 30 seeds, for two causes that the change of order had not introduced:

- `MemorySaver` gives equal integer versions to the channels of two forks. In a copy, a checkpoint got another fork's value, and so a wrong
  next node. A value now comes from the nearest ancestor, and an empty channel is recorded.
- A newest-first copy of an update of the input checkpoint was refused, because it looked like the update of a missing checkpoint.

Seed 51 then found that such an update was hidden on a slow clock.

We also compared the listings of random threads that 0.4.0 had written, in three runs of 800. The first found a wrong position for an ID
that two namespaces share. In the second, one copy differed because 0.4.0's `get` contradicted its own `list`. The third had no difference.

### Beside workers of 0.4.0

New records first kept `formatVersion` 2 without the old order fields, so a 0.4.0 worker continued the abandoned branch of a newest-first copy.
A new version for all records would end rolling upgrades, and writing `mayBeCopy` again would rely on the old inference, which fails for
serialized listings. So in both languages only a checkpoint that is stored out of order gets version 3. Records also have `generation` and
`successorId` again, by which 0.4.0 orders overlapping runs.

## Tests

`differential-sessions.test.ts` and `differential-langgraph.test.ts` compare the three adapters with the frameworks' stores.
`QCOMMIT_SEED_COUNT` sets the number of seeds.
