# Admission stalled again after the end of a store outage

- **Found by:** the benchmarks in [admission.md](admission.md), which the developer of this fix repeated on real processes.
- **Symptom:** with full buffers of 1 GiB and a store that returned with 10 MB/s, successive seconds admitted 7,200, 5,800, 0, 0 and 5,400 commits.
- **Cause:** the drain rate was unknown until a whole upload had been measured. Meanwhile released space was used at once, and the last 4% of the buffer, which
  should bridge that time, stayed closed.
- **Fix:** from a fill of 90%, the bytes per second that the store receives replace an unknown drain rate.
- **Cost:** the highest fill rose from 95% to 98%.
- **Test:** `TestFullBufferAdmitsRateOfUnfinishedUploads`.

These are single runs of `benchmarks/overload/slow_store.py` on a busy machine. Every error was `buffer_full`.

| Buffer, store, offered commits/s | Thousands admitted in each second after the outage, before | With the fix |
| --- | --- | --- |
| 256 MiB, 5 MB/s, 7,500 | 0, 0, 2.4, 2.1, 2.3, 2.6 | 0, 0.8, 2.7, 2.5, 2.7, 3.0 |
| 1 GiB, 10 MB/s, 15,000 | 7.2, 5.8, 0, 0, 5.4, 5.9 | 0, 5.0, 5.0, 5.0, 5.4, 5.6 |

The rate then rises gradually by about half while the buffer drains. With the fix, no second from the eighth on differed from the mean by over 20%, in 60 and 65 s.
The stalls of 14 s and the single late uploads of earlier builds occurred in no run, including two of 260 and 125 s before the fix.

One nearly full follower still throttles all partitions of a leader that needs it for a quorum. Those refusals are explicit and steady.
