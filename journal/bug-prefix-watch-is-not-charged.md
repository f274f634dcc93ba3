# A prefix watch took memory that it was not charged

- **Found by** the tester of the request pipeline, and by the reviewer.
- **Symptom:** one frame of 30,000 `watch_prefix` requests without `push_credit` took a node from 58 MiB to 3 GiB. Twenty watches with a cursor of 16,384 positions took 2 GiB.
- **Cause:** the callers charged a feed, by the number of partitions and only with `push_credit`. The feed allocated by its cursor and by later splits.
- **Fix:** the feed reserves each range before it creates it. A cursor with more positions than twice the known partitions plus 64 gets `unavailable`, because the node's map may be outdated.
- **Cost:** a watch can now end with `unavailable` at a split, if its token's share is used.
- **Rejected:** only charging a long cursor, because a large node would admit it and each commit would visit its 16,384 subscriptions. Merging its positions repeats changes.
- **Test:** `TestEachKindOfRequestStaysWithinTheMemoryLimit`, which sends every kind of request of a stream under a heap cap. Its backend is a fake, so it does not cover the read path.
