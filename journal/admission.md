# Admission

## Problem

When the store drains at 60% of the inflow, the admitted rate must be within 20% of the drain rate in
every second. The drain is not a rate, though. It is a release of up to 64 MiB every few seconds, which
is a quarter of a 256 MiB buffer. When the store is down, the opposite is needed: no throttling until
the buffer is full, because the buffer exists to outlast an outage.

## First design

The curves of Linux and OpenZFS are functions of the current fill. We did not build one, because the
arithmetic excludes it: Linux's falls from 2 to 0 over the upper half of the buffer, which two releases
span. The rate here is

    drain rate x (1 + 0.35 x (0.78 - peak fill)), and at most the free space per 0.5 s

- The **peak** fill covers at least 1.5 of the longest gaps between releases, so it hides the sawtooth.
- The **drain rate** is the slope of a least-squares line through the cumulative releases. A moving
  average would decay between them.
- The curve is almost flat. The estimate sets the rate, and the fill only corrects its error.
- With no release for 15 s, only the free space limits the rate. The first release after that is usable
  at once, and the estimate starts again.
- Tokens can go negative, so a 16 MiB commit is admitted under the same condition as a small one. The
  second in which that happens is uneven.

## Measurements

    go test ./internal/admission -run FollowsDrainRate -v

A simulated clock, 46.5 MB/s offered, partitions that upload in parallel with uneven shares, three seeds
of 600 s. Measurement starts 10 s after the first refusal. Cells are the lowest and highest ratio of
admitted bytes to drain rate in any second.

| Version | 256 MiB, 2 partitions | 256 MiB, 6 | 1 GiB, 6 | 4 GiB, 6 |
| --- | --- | --- | --- | --- |
| 8 releases in the fit; the rate falls from unlimited as the peak passes 0.5 | 0.91 to 1.29 | 0.87 to 1.28 | 0.83 to 1.24 | 0.86 to 1.23 |
| 16 releases | 0.93 to 1.17 | 0.87 to 1.28 | 0.84 to 1.16 | 0.97 to 1.13 |
| 24 releases | 0.93 to 1.17 | 0.87 to 1.35 | 0.84 to 1.22 | 0.98 to 1.12 |
| **16 releases; it falls over 2 s, with hysteresis down to 0.4; slope 0.35 instead of 0.45** | 0.94 to 1.07 | 0.89 to 1.13 | 0.84 to 1.12 | 0.96 to 1.12 |

Six partitions finish their uploads in clusters, and 8 releases gave an estimate that was 14% high. The
remaining misses had a correct estimate and a peak just above 0.5: the wrong guess was that the fill
passes that threshold once. It returns, and each return raised the rate again. The last row changes
three things together; they were not measured separately.

The outage test found a refusal at a fill of 0.51. The bucket was empty when throttling started, so the
second commit of that instant was refused. It now starts full.

## Fairness

A session holds at most a quarter of the limit. A fixed share per client would stop a deployment with
one client early, so a client with an eighth of the limit is refused only from a fill of 0.95. Clients
with under half of the mean share may overdraw the bucket by 100 ms, which serves them first. Usage is
kept in 256 hashed slots, so with thousands of clients only a dominant one is distinguished.

## Limits

- The estimate covers at least 20 s. After a sudden drop of the drain rate, the free space sets the rate
  until the estimate follows, and single seconds can be uneven.
- One nearly full follower throttles all partitions that the node leads, because they share one bucket.
- These figures are from a model of one node, not from a cluster.

## A slow store after an outage

Three nodes with 1 GiB buffers, `append` at 30,000/s with `--fail-on-buffer-full`, an outage of 22 s and then
20 MB/s, which is about 19,000 commits/s. One run each, on a busy machine. A full buffer admits nothing before
its first release, and the parallel uploads of a partition end together, 7 s apart.

| Version | Seconds with nothing admitted | Within 20% in every second from |
| --- | --- | --- |
| As it is | 14 | 33 s |
| Near a full buffer, spread the free space over the duration of the last upload | 8 | Not within 60 s |
| Space the starts of uploads by a share of that duration | 13 | 39 s |
| Both | 14 | 24 s |

None is clearly better, so all were dropped. An even rate needs a drain signal finer than a memtable.

One run with 4 GiB admitted 4,000 to 10,000/s for 85 s. The outage had followed the very first release, so
nothing marked the gap as one, and it stayed in the fit. Such a gap is now dropped once later ones are much shorter.

## A slow store for minutes

The same load and 20 MB/s without an outage, one run each. With 4 GiB buffers the rate stayed at 21,000 to 23,000/s
for 185 s. It then fell to 17,000/s in 100 s, probably as merges ended their wait for late flushes, and 9 of the last 50
seconds were more than 40% below that. With 1 GiB it was 21,000/s with a dip about every 12 s. A likely
cause of the dips is that a commit is charged without its share of the per-session and per-entry overhead, while
releases include it, so the fill rises to the limit. That was not tested.

## Measuring uploads instead of releases

`TestAdmittedRateIsEvenWithSlowStore` runs three real nodes in virtual time, which the model of one node had hidden: 18 uploads
share the store, and a node releases nothing for 27 s and then six memtables. The line fit took that for an outage, and then
estimated 13 to 40 times the true rate. Cells are the lowest and highest second, relative to the mean.

| Change | Result |
| --- | --- |
| Fewer parallel uploads as the buffer fills, retries in log order, the whole overhead charged, 4% of the buffer kept for the end of an outage, and merges of indexes only; not measured separately | After an outage 0.96 to 1.08, but without one 0.74 to 1.31 |
| The rate is bytes per service time, of which concurrent uploads get equal parts | 0.89 to 1.22 in 24 runs |
| The scrub pauses. On real processes its downloads, which start after 60 s, delayed each publication by 7 s. | The seconds without admission from then on disappeared |
| A late upload lowers the rate. Single uploads took 16 and 26 s instead of 4, and the other nodes measured the free bandwidth as theirs. | Real processes: 16, 24 and 15 of 260 seconds were off by over 20%, instead of 64, 51 and 22 |

Wrong guess: that merges caused the dips on real processes. None had started. Why single uploads are late was not found.
A start delay of 3 s was meant to make all nodes throttle together, but one can still pass half of its buffer 5 s before the others.
