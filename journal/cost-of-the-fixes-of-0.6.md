# What the fixes of 0.6.0 cost the main job

The question was whether the fixes of sequences, reads, validation and the fan-out slow the commit path. Three alternating runs compare `3728e5f` with `b30f5ccb`,
on one quiet machine with 32 AMD EPYC cores, over loopback, with the fake store. The sync latency was not recorded. `b30f5ccb` lacks the later fixes, among them the 16 bytes
of fingerprints of writer objects, and neither workload has writers.

```sh
CLIENT_CPUS=0-9,24-31 benchmarks/local.sh --verify-share 0.002 --workload fleet --processes 18 --clients 56 --rate 30000 --request-timeout 2s --warmup 5s --duration 20s
benchmarks/faults/run.sh --faults kill,partition,lost-disk,rolling-restart --healthy 5s --hold 6s --recovery 12s
```

| Measure (ms unless counted) | `3728e5f` | `b30f5ccb` |
| --- | --- | --- |
| 3 nodes of 4 cores: median | 2.19, 2.13, 2.10 | 1.98, 2.05, 2.21 |
| Their p99 | 8.06, 4.35, 6.24 | 3.89, 4.16, 4.48 |
| The generator's send delay, p99 | 0.74, 0.43, 0.44 | 0.40, 0.41, 0.45 |
| 5 nodes of 1 core: p99 in the 5 s before the faults | 24.4, 24.8, 31.9 | 36.6, 36.4, 33.3 |
| p99 of the whole run with faults | 309, 81, 84 | 88, 145, 84 |
| Failed requests, all in the rolling restart | 8,313, 1, 0 | 0, 1,841, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Steal time in those runs (core-seconds) | 2.9, 1.0, 1.0 | 1.3, 2.5, 0.8 |

The medians are equal. No fix aims at the tail, so the lower p99 on three nodes is probably noise. On nodes of one core, the p99 before the faults is higher in all three runs,
but 5 s hold only one burst; that needs longer runs. Both versions fail requests in a rolling restart, in their run with the most steal time.
