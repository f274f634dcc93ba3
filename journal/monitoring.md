# Reporting a store outage before it refuses commits

**Problem.** In an outage, refusals began after 60 s and the first alert fired after 154 s. The status was healthy while
reads failed, because it knew only the errors of uploads, and those only after their last retry.

| Signal | Result |
| --- | --- |
| The error ratio over 5 minutes | Too late, and a hanging store produces few errors. It remains for partial failures. |
| A probe from each node | Rejected: store calls would grow with the node count of an idle cluster. |
| Consecutive failures | Rejected: one success hides a store that fails 90% of its calls, and a throttled burst triggers it. |
| A score over the existing requests, sustained for 2 s | Chosen. The controller leader already reads the store every 2 s, so an idle cluster notices too. |

Prometheus evaluates rules once a minute by default, which alone was too slow, so the group sets 5 s. The buffer alert
extrapolates the fill, but only once a commit is older than a normal flush; otherwise it would follow each flush's sawtooth.

**Measurement.** One run: three nodes with `--buffer-limit 128MiB`, `qcommit bench --rate 500`, a Prometheus server that
scraped every 5 s with both rule sets, and SIGSTOP to the store.

| Seconds | Event |
| --: | --- |
| 17 | `QcommitBufferFilling`, at a fill of 17% |
| 22 | `QcommitStoreDown` |
| 47 | `QcommitFlushBacklog` |
| 124 | The first refusal is scraped |
| 126 | The first alert of the former rules |

**Mistake.** Store errors were first shortened to their last clause. That run showed "context canceled" for a hanging
store, because the client's own timeout is the first clause.
