# Shared queues let one caller stall the others

- **Found by** the tester of the request pipeline, and by the reviewer.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 300 prefix watches made another token's lists take 7 s or fail | A leader queued forwarded scans under the token of the connection, `node` | The key has the request's token |
| Forwarded commits and `delete_prefix` shared the capacity of `node` | They named no token | Every forwarded request names it |
| 256 watches that waited for the store delayed every other watch of the partition by 13 s | Each held a slot of the router until its response | A slot is freed after 100 ms at a known leader, and tokens take turns |
| Large reads stopped all pushes of their connection | Pushes waited for an empty queue of query results | They wait only for the subscribing responses that were queued before them |
| 250 slow event streams of one ticket delayed the application's reads by 15 s | Response memory was divided by connection | The pages of event streams are grouped by session |

- **Cost:** the event streams of one session get half of their token's response memory. A slow leader gets up to 2,560 further subscribing requests per second, router and partition.
- **What remains:** one user with tickets for several sessions gets a group for each. The streams of one session delay each other.
- **Rejected:** a window for each token, which leaves a token's own watches blocked. Sending subscribing responses first, because an endless series of them would again starve the pushes.
- **Wrong guess:** reclaiming memory from every group with a waiting client broke the rule that a group which waits only for itself blocks nobody. `admission.SharedGroup` marks the groups for which that is right.
- **Tests:** `TestEveryForwardedRequestTakesTheCapacityOfItsToken`, `TestWatchStartsBesideWatchesThatWaitForTheStore`, `TestPushWaitsOnlyForTheResponseOfItsSubscription`,
  `TestEventStreamsOfOneSessionShareItsResponseMemory`.
