# An overload of many tokens

## Problem

With 100,000 tenants, `fleet` at 150,000/s completed 10,600 commits/s in one run and 49,400 in another, against 94,800 with one token, all on a loaded machine.
Throughput was measured for each token and partition, and [credit](credits.md) windows were for each token. With about one request per token, no meter had a sample and no window was ever full.

## Options

| Option | Verdict |
| --- | --- |
| One queue for all issued tokens, or a few by hash | Not built. A flooding tenant would share its capacity with others. |
| A common queue for each token's first request | Not built. It needs weights, reorders a session's writes, and does nothing for 10,000 tokens with several requests each. |
| The partition above the token in the queue | Not built. It would also isolate a stalled partition from thousands of tokens, but changes every pool. |
| The rules for a partition's clients, applied to the tokens of the whole queue | Chosen, from 65 waiting tokens. Fewer may all wait for their own limits beside free capacity, and the total throughput then predicts nothing. |
| One window in the SDK for all tokens | Not built. One tenant's backlog would delay the others. |
| A shared window with at most one write of each token | Chosen. Its minimum is 2, so one token cannot block it. |

The node's rule and the shared window were measured only together: 70,000 commits/s against 49,400, in one run each on a loaded machine. In the simulation at four times the capacity they raise 6,200 to about 7,900.

Many tokens can hold the whole execution capacity, where one gets less than half. The simulation then had timeouts in 5 of 5 seeds, also with an earlier estimate of the execution time. Charging each request twice
while the rule applies left 5 of 12. Halving the capacity instead would let two slow tokens block all others. Charging twice from 65 *active* tokens left 3 of 8, and was not kept.

The remaining timeouts follow leadership moves. The balancer recognizes a jump of the load by the served rate, which here can fall at first. Without the balancer, one of 12 seeds had one timeout.
Reporting the offered rate might fix it, and was not tried. It is a [known issue](../docs/known-issues.md).

Keeping a token's first group outside its map saves 60 to 80 ns of about 240 per admission.

## The cost of 100,000 tenants

Build `3c0646a3` on an idle VM of 32 AMD EPYC cores, with loopback, tmpfs and TLS, and at most 0.2 cores of steal time. Each tenant has a token and both quotas, and `fleet` has 120,000 sessions and timeouts of 2 s.
The runs alternate on one cluster, always the one token first. That token's sessions match no policy. No run had a violation.

| Three nodes of 4 cores | One token | 100,000 tenants |
| --- | --- | --- |
| CPU per commit at 80,000/s, in µs, runs of 9 s | 92.9, 101.7, 107.0 | 99.7, 108.8, 118.4 |
| Commits/s of 170,000 offered, runs of 12 s | 122,100, 98,000, 113,200 | 83,300, 78,900, 75,500 |
| Their `outcome_unknown` | 14, 0, 0 | 6,322, 118, 17 |

**The target of 5% is missed.** Below the capacity, a pair differs by 7 to 11%. The cost rises from run to run, and against the mean of both neighbors it is 2.5% and 4.3%.
In overload the loss is 19 to 33%. On new clusters, `413f8b0b` had 118,400, 131,200 and 120,900 with one token, and 84,700 in the only run with tenants that the script did not cut off.
The send delay had a p99 of at most 0.6 ms at 80,000/s, but 9 to 31 ms in overload, so those runs are only indications.

| Three nodes of 2 cores, 240,000/s for 30 s, one run each | Commits/s | Refused | `outcome_unknown` | Send delay p99 |
| --- | --: | --: | --: | --: |
| One token | 79,200 | 6.2 million | 2 | 3.0 ms |
| 100,000 tenants | 67,200 | 6.7 million | 79 | 3.8 ms |

That cluster completed 71,500 of 80,000 offered, so this is 3.4 times its capacity, and not 4. The recovery of the latency was not measured.

The cause of the loss in overload is not established. A profile attributes 5.6% to the lookups of tokens and policies and to quotas, mostly cache misses. Twice the cores gain only about 20% with tenants.
So the suspect is the one dispatcher task, which decodes and validates every request that has waited, and took a quarter more time with tenants. Validating on several tasks is the next thing to try.

## Other limits of tenants

`max_bytes` counted only messages. Adding IDs and metadata to `size_bytes` would have changed every bill, so the quota limits them separately, as `overhead_bytes`.
A count used to fail as a whole beside a partition without a leader. It now leaves that partition out, which gives a lower bound.
