# TypeScript SDK: browsers, edge runtimes, writers and pushed watches

## A transport over fetch

**Problem.** The SDK opened TCP sockets and resolved names itself. In workerd, `connect` ended with a `TypeError` in the dialer, and a browser could not load the package. Chat
backends often run in such runtimes, and the page that shows a reply needs the same cursors and retries as a worker.

### What travels over HTTP

| Option | For | Against | Decision |
| --- | --- | --- | --- |
| The JSON API | No change of the server, and it works with 0.4.0 | A second codec for every field. `JSON.parse` loses the source bytes of metadata, such as `12345678901234567890`. Errors lack `is_expired` and pages `cluster_id`. Binary messages grow by a third. | Rejected |
| The same routes with protobuf bodies | One codec, so a new field is written once. The server needed about 60 lines. | It needs nodes of 0.5, and a proxy cannot inspect the bodies | **Chosen** |
| Batches of the framed protocol in one POST | Fewer requests | The slowest request of a batch delays all, and the server needs a third kind of stream | Not built |
| A WebSocket with the framed protocol | Pipelining and one connection for all watches | A Worker cannot keep a socket beyond its request, and proxies need configuration | Not built. It is the way to more than six watches over HTTP/1.1. |

Event streams got `encoding=protobuf` for the same reason. Their JSON form also cuts a page inside a commit, which an SDK's page must not do.

### Where the two transports meet

The first plan put HTTP below `Connection`, so that the dispatcher, its failover and its pings would serve both. It was dropped before any code, because the dispatcher has one sweep timer for all
calls. workerd cancels a request's timers and sockets when that request ends, so a client in a global variable, which is how most programs keep one, would lose its timeouts after the first request. Over fetch,
each call is therefore one async function with its own timer. The transports share `Call`, which decides the reaction to each failure and whether an outcome is unknown, the codec, the limits, and all code above.

A canceled request never continues, so nothing may wait for its call without a bound. A later write to the session, a slot and the in-flight limit each wait only until that call's deadline.
The adapters' queue of operations has no deadlines, so they need a client per request there.

A ping cannot detect a silent node, because behind a load balancer it reaches another one. Each attempt has a timeout instead, and tells the node a shorter one, so that the usual end is a definite refusal.

**Found by running the existing tests over fetch.** 40,000 concurrent commits each opened a connection and did not finish, so at most 128 requests are now in flight. A timer fired before a response that had arrived
during a blocked event loop. The node accepted a list cursor that the SDK refuses. **Found in workerd.** The LangGraph adapter drew random bytes while its module loaded, which is forbidden there.
The Claude Agent SDK does the same, and so must be imported during a request.

### Event stream clients

| Client | Result in Chromium, after a lost connection |
| --- | --- |
| `EventSource`, npm `eventsource` | Resumed, directly and through nginx |
| `event-source-polyfill` | Never resumed: it sends its position as the parameter `lastEventId`, which the node refused as unknown. Nodes now accept it. |
| `@microsoft/fetch-event-source` | Resumed directly, but not through nginx, which ends the response normally. The library needs an `onclose` that throws. |

## Fencing an adapter

| API | Decision |
| --- | --- |
| Acquire on the first write | Rejected. A stalled worker whose first write is late would fence its successor. |
| `acquireWriter` changes a shared saver, any number of times | Rejected. A retry of the job in the same process would give the stalled run the new epoch. |
| `acquireWriter` returns a fenced copy of the adapter | Rejected. Applications subclass the Agents session, and a copy would lose the subclass's state. |
| `acquireWriter` changes the object, once per history | **Chosen.** It costs a new object per run, whose first read fetches the whole history. |

The adapters keep commit IDs and compare-and-swap, and add only the epoch. With those, `writer_fenced` after a lost response is conclusive, which it is not with a sequence.

## Speed

**Method.** `node scripts/benchmark-streams.js dist ENDPOINT`, in closed loops, with a writing and a watching client in one process. Node.js 20.20 and three nodes on loopback and tmpfs. Other jobs kept the load average
of the 32 cores at 30 to 65, so times vary by 2x, and CPU is the better guide. Build d28ca9fc, three runs.

| Case | Framed: messages/s | CPU per message, µs | Fetch: messages/s | CPU per message, µs |
| --- | --- | --- | --- | --- |
| 20 B, each delivered before the next | 760 to 1,460 | 420 to 560 | 430 to 500 | 1,700 to 2,000 |
| 200 such sessions of 50 messages, with their acquisitions | 14,000 to 39,000 | 65 to 88 | 1,100 to 1,300 | 960 to 1,150 |
| 500,000 × 20 B through one writer, watched | 540,000 to 730,000 | 1.5 to 1.8 | 540,000 to 740,000 | 1.6 to 2.2 |
| 500 × 64 KiB, watched | 1,090 to 1,720 | 390 to 410 | 700 to 1,180 | 860 to 1,090 |
| 8 × 4 MiB, watched | 17 to 38 | 23,000 to 28,000 | 16 to 21 | 59,000 to 72,000 |

The floor of a small request over fetch is Node's `fetch` itself: a bare loop takes 690 to 840 µs of CPU per POST with 128 in flight. The SDK's 960 to 1,150 include the delivery, so only fewer requests
would close the gap to the framed protocol. A server with many sessions should use that protocol.

| Change, alternately three times | Before | After |
| --- | --- | --- |
| A writer's requests have one shape, instead of being spread from several. CPU per message in 200 sessions of 500, µs | 30, 41, 41 | 18, 27, 25 |
| Over fetch, one batch of 256 KiB instead of 64 KiB, measured together with the row above. 500 × 64 KiB written, ms | 1,446, 1,484, 1,410 | 791, 603, 629 |
| The browser's `Buffer` uses `TextEncoder`, `TextDecoder` and `Uint8Array.fromBase64`. 8 × 4 MiB in Chromium, ms | 4,138, 4,872, 4,509 | 2,159, 2,478, 2,586 |

The last row was the worst gap: with the `buffer` package, Node.js spent 540 ms of CPU on each 4 MiB instead of 72. Chromium is still 5 times slower than Node.js there, for a cause that was not isolated. Its results for smaller
messages were within the noise. **Wrong guess.** `encodeInto` on a `subarray` for every string halved the rate of 20-byte messages in its one run, so ASCII now takes a plain loop.
