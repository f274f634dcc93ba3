# The size of a session, and original commit times

## Problem

Usage and quotas need each session's uncompressed size. An append knows its own size, but a trim or truncation does not know what it removes: the sizes are in the payloads, which
may be only in the bucket, and a commit must not wait for the store. Sessions of earlier releases have no size at all.

## Options

| Option | Result |
| --- | --- |
| Read the removed messages during the commit | Rejected. A trim would fail during a store outage. |
| A size per extent in the index | Rejected. A removal can end inside an extent, and even inside a commit, so it is still not exact. |
| The sizes of all messages in the head | Rejected. The head is in every record. |
| Subtract the mean size | Rejected. It is a wrong answer that never corrects itself. |
| Count a suffix of the messages exactly, and record how many precede it | Chosen |

The head has the bytes of its newest messages and the number of older, *uncounted* ones. A removal that cuts the counted messages makes the remaining ones uncounted.
Counting the removed ones instead would have been a dead end, because they are erased, whereas the uncounted ones stay readable. A session without the extension is the case in which no message is counted.
Appends, clearing, replacing the whole history and a trim within the commit's own messages, as in an import, stay exact. The cost is 4 to 6 bytes per record and head, and no allocation.

`stat` adds the uncounted messages if a memory-only read supplies them, and otherwise omits `size_bytes`. Making it complete needs no new format: a background task can measure the uncounted messages, and
a later commit can fold the result in if the rewrite version and the first index are unchanged.

## Original times

An import must keep commit times, or a list by recency is in import order. The head's update time cannot hold them: retention would delete an old session at once, a TTL would end early, and
erasure would be overdue from the start. So the update time stays the cluster's own, and the original one is an extension of that one record. Responses, extents and exports show the older of the two.

A commit has one time, so an import can no longer merge exported commits with different times. A time per message would need a new payload format. Sending them one after the other stored
700 commits of a session per second, so a documented import of 0.2 s would have taken minutes. They are therefore pipelined, which needs a condition other than `expected_version`:

| Condition | Result |
| --- | --- |
| A writer epoch with sequences | Rejected. `backup restore-sessions` would fence the application's own writer, and a commit without an epoch could still come between. |
| The next index | Rejected. It accepts a foreign commit of equal length. |
| The previous commit's ID, as `expected_commit_id` | Chosen. The leader finds that commit's version in memory. After a flush the condition fails, and the import compares and continues. |

Seconds, in two runs on a saturated machine:

| Export | With times | `--merge-commits` |
| --- | --- | --- |
| 1 session of 100,000 commits | 1.1, 2.0 | 0.3, 0.7 |
| 4,000 sessions of 50 | 4.8, 5.9 | 0.9, 2.2 |
