# The Helm chart, and when a node may stop

## Problem

The manifest of release 0.4.0 had one StatefulSet. A rollout beside a failed pod broke the quorum, because a StatefulSet deletes pods without asking the disruption
budget. Applying the manifest after scaling deleted three pods at once, and no pod had a zone. One StatefulSet per zone gives the zones, and makes the rest worse:
three StatefulSets roll at the same time.

## Who stops a pod

| Option | Result |
| --- | --- |
| `RollingUpdate` with readiness probes | Run as a mutation of the chart: the test saw three stops beside a stopped node in the first rollout |
| A `preStop` hook that waits for `--safe-to-stop` | Not built. The deletion is already decided and the grace period ends it, and three hooks would get the same answer. |
| A Helm hook Job that restarts the pods | Not built. It misses `kubectl rollout restart` and `helm template`, and cannot guard drains. |
| An admission webhook on deletions and evictions | Not built. It needs a serving certificate, a lock between its own answers, and blocks all deletions while it is down. |
| `OnDelete`, and a small controller that evicts | Chosen. The API server serializes its evictions with those of drains, so it needs no lock and no state. |

The chart renders neither `replicas` nor `minAvailable`, so no repeated apply or rollback can lower them. The StatefulSets are named by position, so no value deletes one.

## What the obvious design misses

- **`maxUnavailable: 1` is wrong across StatefulSets.** Kubernetes finds the expected count through the owners of existing pods. While a zone's only pod cannot be
  created, such a budget allowed a second eviction. So the controller writes an integer `minAvailable`. The test provokes this state with a quota.
- **The pod of a failed host stays ready** until the node controller notices. So the budget also closes while any evictable pod is unsafe to stop. With that check
  removed, the test saw a stop beside the failed host. A window of one iteration and one probe timeout, about 2 s, remains.
- **A crashed pod is not always safe to replace.** Beside a pod with a broken new image, it would return with that image instead of its own. So nothing is replaced while
  an updated pod is not ready. The price is that the repair of a cluster without any quorum needs a manual deletion.
- **`kubectl scale` bypasses every budget.** A `ValidatingAdmissionPolicy` reserves `replicas` for the controller, without a webhook.

The first run also refuted an assumption: `extraArgs` cannot override a flag, because the binary refuses a repeated one. The rollout stopped after that one pod.

## `status --safe-to-stop`

Deriving the answer from the status needed no new call, but the controller shows a paused node as live for three reports, and a node in its shutdown delay as healthy.
So the called node probes all nodes, and the reports now carry each node's readiness. The rule counts both voter sets of a joint configuration. The rollout controller asks
once a second, which costs each node one more report and pause of its event loops, beside the five that it has anyway. Their effect on the p99 was not measured.

Readiness now ignores a controller without a leader. It had removed that group's voters from the load balancer while they could commit.

## The test

`scripts/test-chart` takes about 2 minutes. The test plays the kubelet: it runs each scheduled pod's real arguments as a process at a loopback address of its own, and
probes it. The linker points Go's resolver at a hosts file, so the advertised names and the certificates are the real ones. The property is checked on the processes:
whenever Kubernetes stops a running node, no other is down. In the first complete run, 38,652 commits had no error and were all read back.
A controller that shrinks without a decommission made commits fail. In one separate run, the chart joined three nodes outside Kubernetes through its value `join`, and
they were decommissioned under load without an error.
