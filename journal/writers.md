# Writer epochs and sequences

## Problem

A stalled worker could overwrite its successor's state without an error. A stream of small commits also paid for a commit ID each: a hash, 27 bytes in the log, a deduplication
record in the bucket, and a retry that is safe for only 5 minutes.

## The epoch

| Option | Result |
| --- | --- |
| A counter in the session | Rejected. It starts again after a delete, once the tombstone is erased, and after a restore. |
| A random number | Rejected. The retry of an acquisition must return the same epoch, so the deduplication record would need a new field. Epochs would also have no order. |
| The version of the acquiring commit | Nearly chosen. Versions are never reused through deletes, splits and restores, and the deduplication record has the version. But a new cluster starts at version 1, so a session that is exported and imported would get its old epochs again. |
| That version plus 40 bits of the cluster's origin ID | Chosen. It costs about 3 bytes per record. |

A restore or `recover` ends every epoch. It can lose the acquisition that had fenced a writer, which would then be current again, and it can lose acknowledged sequences, after which the
writer would get a gap forever. No head is rewritten: an epoch is ignored if its head's version precedes the history version, and the next commit drops it.

## Sequences

The head keeps only the last sequence, so a repeated one cannot return its first result. It returns the current head with `duplicate`. Keeping the last few results, as Kafka does, would
have multiplied the bytes of every record.

The checks run in the order epoch, duplicate, closed, gap. Because closing keeps the epoch and refuses new writers, a writer that is stopped always learns exactly what was stored. A writer that is fenced
does not, because its sequence is gone. Storing the previous writer's sequence would resolve only one takeover, and would stay in every later record. So an SDK reports `outcome_unknown` with `is_fenced`.

A gap depends on the session's state, so it waits for a barrier, unlike `OUT_OF_ORDER`. A replaced leader could otherwise fail a healthy writer.

`BenchmarkSmallCommit` prepares, evaluates, encodes and applies a commit of 40 bytes. These are five runs on a loaded machine. They omit the flush and the expiry of deduplication records, which a sequence also saves.

| Commit | Time, us | Bytes of a record beside its session ID and payload |
| --- | --- | --: |
| With a commit ID, without the size extension | 1.8 to 2.3 | 40 |
| With a commit ID | 1.8 to 1.9 | 45 |
| With a sequence | 1.3 to 1.6 | 28 |

The extensions of proposed writes share blocks of 4 KiB, and a decoded record points into its entry, so they add no allocation per commit on any replica.

## The writer object

It has no task and no timer. An append sends its batch, and the callback of a batch sends the next. A callback must not block, so a task exists only while the client is at its capacity.
A timer that collects deltas was rejected: at 20 deltas a second, a wait of 5 ms would save a tenth of the commits and take half of the latency budget.

The first failed batch ends the writer. Its sequence may be unused, so every later batch could only get a gap. Filling the sequence with other content would race with a delayed attempt.

In `BenchmarkWriterAppend`, an append takes about 1.6 us of its caller and 0.7 us in its callback, and allocates only its decoded response. That is no faster than `CommitAsync`: the copy into the batch costs what
the commit ID did.

## What the checks found

- A `duplicate` can be the answer to the very request that was applied, because a gateway retries by itself. The history's model first reported that as a refused message that was read.
- An import assumed a missing session and relied on `version_conflict` to learn otherwise. A closed session answers `session_closed` first.
- No random restore caught the planted bug that keeps an epoch, in 60 seeds. A scenario now loses the successor's acquisition on purpose.
- One seed's history search took 60 GB. It had nothing to do with writers: 29 lost commits were tried in all subsets, as padding that lets an observed commit reach its index. The search now applies events in
  the order of their versions, checks the message before each observed commit, and ends at 3 million states. That seed takes 16 s. Refusing deletes of messages that are read later pruned nothing.
