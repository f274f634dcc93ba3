# Object store client and fake store

## Problem

Uploads share the cores of the commit path. In benchmarks the fake store also shares the machine and the
disk. Both must be cheap per byte, and no call may hang.

## CPU per byte

Over `http`, the SDK's defaults hash the payload with SHA-256 and add a CRC. gofakes3 computes an MD5 of every
upload; `WithIntegrityCheck(false)` turns off only the comparison. The client now sends `UNSIGNED-PAYLOAD`
with a signed CRC-32C header. The fake store serves such a PUT itself, verifies the CRC, and leaves everything
else to gofakes3.

Measured with a throwaway program: 8 concurrent uploaders, 96 PUTs of 16 MiB, no injected latency, client and
server as separate processes on 4 cores each (AMD EPYC, loopback), three alternating runs. `BenchmarkPut` in
`internal/objstore` runs similar uploads in one process.

| Client and server path | GB/s | Client CPU s/GB | Server CPU s/GB |
| --- | --- | --- | --- |
| SDK defaults, gofakes3's PUT, memory | 0.80 to 0.94 | 1.25 to 1.37 | 4.1 to 4.3 |
| CRC-32C only, own PUT, memory | 3.3 to 4.0 | 0.69 to 0.90 | 0.83 to 0.97 |
| CRC-32C only, own PUT, disk | 1.1 to 1.3 | 0.66 to 0.79 | 1.2 to 1.6 |

The client gains less than the server. At 50 MB/s an uploading node spends about 4% of a core.

## Timeouts

One deadline per attempt, scaled by size, was rejected without a measurement. It must allow for the slowest
legitimate rate, so a hung upload of 64 MiB would wait for minutes. Each attempt instead has a timer that
every transferred chunk restarts, and a minimum average rate. Socket buffers hide the last megabytes of an
upload, so its timer is longer, and each timeout doubles the next one.

The SDK's retryer is off. It does not cover reading a GET body or the per-key errors of `DeleteObjects`, and
its quota is shared by all calls of a client.

A 404 is a missing key only with the code `NoSuchKey`. A reader treats a missing key as a collected object,
so a missing bucket or a proxy's 404 must not look like one.

## Hung calls

A hung upload waited 10 s, and then 20 s, because a slow store looks the same. Shorter timeouts were rejected: they caused the
collapse in [scale.md](scale.md). A call now ends early only with evidence against congestion: a probe that is answered after
one that was not, or a fast previous transfer.

| | `73c4f65` | With probes |
| --- | --- | --- |
| `qcommit flush` after `hang_rate` 1 for 5, 5 and 12 s; 3 nodes, `append` at 15,000/s, `--flush-interval 2s` | 9.7, 9.5, 12.2 s | 1.2, 1.0, 1.2 s |
| Uploaded to store 557 MB in the collapse reproduction; one run each, side by side | 598 MB, 54 failed attempts | 613 MB, 80 |

## Proof of a PUT, and portable checksums

A gateway that answered PUTs with a 200 page lost commits. Requiring an ETag is not enough, because a static page has one.
Requiring the MD5 as the ETag fails with SSE-KMS. `Content-MD5` is the only checksum that every store takes: R2 documents no
full-object CRC-32C, GCS is reported to refuse `x-amz-checksum-*`, and SeaweedFS 4.18 accepts the header without confirming it.
A table of endpoints was rejected, because a proxy hides them. So CRC-32C counts where the response repeats it, and MD5 follows otherwise.

`strace` showed no `fsync` of SeaweedFS 4.18's volume files for an S3 PUT: not by default, not with `?fsync=true`, and not with
`fs.configure -fsync`. The client can do nothing about that.

## The fake store's disk

Files are written with direct I/O in 256 KiB steps and never synced. The page cache would write them back in
bursts. The remaining effect on a WAL is in [cache.md](cache.md). Buffered writes were not measured.
