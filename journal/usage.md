# The usage of a prefix

## Problem

`get_usage` must be exact for any prefix, although a head [lacks the size](session-size.md) of the messages before a partial removal, and of those of release 0.4.0.
Nothing in a partition's snapshot may grow with the number of tenants.

## Options

| Option | Result |
| --- | --- |
| Counters per tenant in the manifest | Rejected. The snapshot grows with the tenants, a split cannot divide them, and only declared prefixes work. |
| Sums in the inner pages of each index file | Rejected. A run holds heads that newer runs replace, so the sums of runs do not add up. A flush would have to look up and store each difference. |
| Counters in each leader's memory | Rejected. They are lost with each election and split, and then need the scan anyway. |
| Scan the heads for each call | Chosen. It has no state that can drift, is current instead of a minute old, and costs nothing for a prefix that nobody asks for. |

A scan reads only local index files. It takes a list's slot for 131,072 entries at a time, in the queue of the calling token, and bypasses the page cache after 4,096. One request
counts many prefixes, because [quotas](quotas.md) need thousands at once: the memtables are unsorted, so a request per prefix would read them once each. Between two prefixes the
scan steps over up to 16 entries and otherwise seeks.

## Sessions without a size

The leader returns their IDs, and the counting node sends a `stat` with `measures_size` for each. That is an ordinary read, with its memory accounting and its retries, so no scan waits for the store
while it holds a slot. The leader keeps the last 262,144 to 524,288 results, and a session's next commit stores its result in the head.

Measuring in the background was the earlier plan. It would read every session with a sliding window after each commit, and all old data after an upgrade, also where nobody counts.

**The remaining cost.** A session that gets no further commit keeps an incomplete head. Its size is read again after a change of leader, or in each count if a node leads more such sessions than it keeps.
A merge could store the size, but only one that rewrites data has the payloads.
