# The conditions of an Agents run's writes

## The problem

Testers found seven ways around the checks of [the views](typescript-adapters-without-inference.md): a second path that stores a summary, a
session that exists again, and runs that the framework does not identify. Two rules now cover them. A removal covers only what its run has read.
Each write of a run requires the conversation that the run has read.

## Recognizing the conversation

A session has no incarnation number. `rewriteVersion` changes at a creation, but also at a truncation.

| Option | Result |
| --- | --- |
| Require only that the session exists | The bug: any writer or acquisition creates it again. |
| Require the same `rewriteVersion` | One run's compaction fails every concurrent run after its tools have executed. |
| Compare the first item, or its commit time | Conversations start with equal items, a compaction replaces that item, and commit times can stand still. |
| Start each session with a marker | Every session would start with a message that is not an item. |
| A new field in the session's head | Exact, but a new storage and cluster format for one adapter. |
| **The same `rewriteVersion`, or a marker that a run's rewrite adds** | Chosen. |

Only the last was built. The marker is a `transaction` message, which older SDKs keep and skip. It has a version at which the conversation existed,
and only a delete or a whole replacement removes it. The cost is that another caller's `popItem`, a restore, or the compaction of an older SDK fails a
concurrent run, unless the session has a marker. That error is explicit, and a reply can quote a popped item too.

## Runs that the framework does not identify

| Run | Evidence | Source |
| --- | --- | --- |
| Resumed without a token | Its first write answers a call, which the session must have. That write starts a view that never compacts. | `sessionPersistence.mjs` of 0.20 stores a pause's calls, and passes the receipt `null` afterwards. |
| Behind `OpenAIResponsesCompactionSession` | It writes within its spans, or stores a pause within its trace. Its first append takes the object's last read, and later reads do not count for a removal. | `run.mjs` reads before `withTrace`. The wrapper reads again between `responses.compact` and `clearSession`. |
| Python 0.10 | It reads and writes in one `contextvars` context, and writes within a trace. | `run.py` awaits `prepare_input_with_session` and `save_result_to_session` in one task. |
| Resumed in a failed run's `RunContext` | The context has a new rejection. After an approval, the run first appends without a receipt. | `RunState.reject` records it in the context. |

Refusing every write without a token is stricter, but it would break the framework's documented way to resume. Treating each append after a read as a
run's would refuse ordinary calls, which is why Python requires a trace.

## A compaction that deletes the session

`OpenAIResponsesCompactionSession` deletes the origin marker too, and also compacts at a pause, which removes the call that the resumed run answers.

| Option | Result |
| --- | --- |
| Refuse the other runs | The first design. Valid runs failed after their tools had executed. |
| Accept any session that has a summary | A session that was deleted, created again and compacted would pass. |
| Let a run's `clearSession` truncate to the markers | It would close the gap between the two calls, but a hook's real deletion looks the same. |
| **Store the origin and the pending calls again with the summary** | Chosen. It costs one read of the history for each compaction. |

Only the last was built. An append in the gap between the two calls is still refused, and a deletion in it does not stop the summary.

Python's wrapper does not check that the model has seen what it removes, so a resumed run must know what it has read. The items after its call show the
appends of the pause, and a marker shows those before it.

| Option for the items after the call | Result |
| --- | --- |
| Count an assistant message or a tool's item as the run's own | The first design. It [lost another caller's lone item](bug-resumed-run-compaction-removes-lone-item.md). |
| Count all as unread | Safe, but a single caller with parallel calls could not compact. |
| A call marker at every pause | Exact, but every session with an approval gets a control message, and that marker would stand for a popped call. |
| **Count all as unread, except those before a pause marker, which a single, final call does not need** | Chosen. A missing marker can only refuse a compaction. |

The first and the last were built.

### What the framework does not reveal

- **A serialized state that failed instead of pausing.** It has no decision and answers no call, and the runner does not read for it. Its first append is the
  same request whether or not the session was created again meanwhile. An empty session is refused. In another unfinished run's `RunContext`, its compaction is
  the same request as that run's: `buildRunStateFromJson` changes only the approvals of that object.
  A partial fix is possible: a fake approval that the session adds with `approveTool` can carry a version. In a probe, it survived `fromString` and
  `contextStrategy: "merge"`, but not `"replace"`. It was not built, because it would put a false decision into the approvals of every run.
- **The rejection of a shell or patch tool.** `resolveToolApproval` records the answer of `onApproval` exactly as `RunState.reject` does. Our first check
  counted every new rejection, which would have refused the compaction of each run with such a callback.
- **A manual `runCompaction`.** Outside a trace, `getItems` and `clearSession` are the calls of an application that shows a conversation and deletes it.
  A deletion must not fail because somebody has appended.
- **Input filters.** The runner passes what the model has seen only to `runCompaction`, after it has stored the summary.
- **The cache of the Python wrapper.** With `compaction_mode="input"` it summarizes `_session_items`, which later reads do not refresh.

A token, a new `RunContext` and `replaceItems` with `expectedVersion` avoid the first three. The manuals say so, and
`openai-agents-runs.test.ts` has expected failures for the failed state and the manual compaction.
