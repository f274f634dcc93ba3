# Prefix deletes in the API

## Problem

Only the command line could delete a prefix, with its own loop of lists and deletes. An application that erases a user had to copy that
loop, and a repetition after a failure also deleted the sessions that the user had created since.

## Where it runs

| Option | Outcome |
| --- | --- |
| A loop in each SDK, and one in the node for HTTP | Rejected: four implementations, and no audit record of the prefix |
| A range tombstone in each partition's log | Rejected: constant time, but every commit and read would have to check it |
| One node lists a page and deletes it through its forwarding client | Chosen. All state is in the cursor. |

## What a retry may delete

| Rule | Outcome |
| --- | --- |
| Whatever the list finds | Deletes sessions that were created after the first attempt |
| Sessions last updated before the start | Keeps a thread that is in use, with all its old messages |
| The same, or the oldest message is from before the start | Built first, and wrong: one fast clock moved the start into the future, so later sessions were deleted. The read could also need the object store. |
| Sessions whose `rewrite_version` is below their partition's version counter at the start | Chosen. It costs one more request to each partition, 22 bytes of cursor for each, and one index lookup per session in use. |
| With the listed version as `expected_version` | Protects a session that is recreated between the list and the delete, but never deletes one that gets commits continuously |
| With the operation's ID as the commit ID | Chosen: at most once per session, without a clock. Each is a remembered request for 30 days. |

The first request fixes the start, so it cannot itself be retried safely. The SDKs send it as a dry run.

## Cost

Milliseconds for flushed sessions of one 300-byte message, on three local nodes. The runs alternated, on a shared machine of 32 cores with
a load average of 28 to 66. The start was still a time, which needed one round of requests fewer.

| Client | 10 sessions | 100,000 sessions |
| --- | --- | --- |
| Command line of 51fb73e, with its own loop | 39, 33, 25 | 1,499, 1,123, 1,058 |
| Command line | 47, 37, 28 | 2,947, 2,231, 2,545 |
| HTTP | 16, 13, 11 | 2,767, 1,937, 2,533 |
| Python | 10, 9, 7 | 2,307, 2,462, 2,785 |
| Python, dry run | 19, 12, 6 | 635, 745, 750 |

With versions as the start, at a load average of about 60:

| Client | 10 sessions | 100,000 sessions |
| --- | --- | --- |
| Command line of 51fb73e | 32, 44, 38 | 1,042, 1,655, 1,726 |
| Command line | 25, 40, 46 | 1,782, 1,814, 2,411 |
| Python | 28, 12, 15 | 2,222, 1,986, 1,705 |
| Python, dry run | 16, 10, 12 | 554, 541, 675 |

A large prefix takes 1.1 to 2.4 times as long as before. The old loop listed 10,000 sessions at a time and kept 2,048 deletes in flight, and the new one
alternates between a list and 1,000 deletes. The share of the remembered requests was not measured. Larger pages were not tried: a user has
far fewer threads, and the deletes share the forwarding client with all HTTP commits.
