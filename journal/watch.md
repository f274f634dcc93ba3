# Resumable watches and server-sent events

## Problem

Go and TypeScript could watch a session, and resumed from two numbers. Python had no watch, the command line could not resume, and a
browser needed an application server that held a long poll for it.

## Cursor

| Option | Outcome |
| --- | --- |
| The message index | Rejected: a truncation reuses indexes |
| `rewrite_version` and the index | Detects truncation, recreation and restore. Versions count per partition, so the cursor of another session can match by accident. |
| The same with the session's hash | Chosen. Clients compute it, so no read response grows and nodes of release 0.2 suffice. |
| Also the cluster's origin ID | Not built: a page does not carry it. A cursor from an unrelated cluster is noticed only if its version differs or its index is beyond the end. |

A session's head has the version of the last truncation but not its index, so a truncation after the cursor is reported too.

## Authentication of an EventSource

| Option | Outcome |
| --- | --- |
| The token in the URL | Rejected: proxies log it |
| A cookie, or Basic authentication as on the status page | Rejected: the browser attaches it to every request, and it would hold a token for a whole prefix |
| The application's proxy adds the token | Works and is documented, but the proxy must then authorize each session |
| A stored, single-use ticket | Rejected: it needs replicated state, and an EventSource reconnects with the same URL |
| A ticket signed with the token's digest | Rejected: the token file would become a secret that grants reads |
| A ticket signed with the node key | Chosen. That key already has admin rights. With a different key on each node, a ticket works only where it was issued. |

There is no CORS. Browsers do not trust a cluster's private authority, so a proxy on the application's origin is needed anyway.

## Events

- An EventSource never reconnects after a 503, and the page cannot read the body of a 409. So only invalid and denied requests get an
  HTTP error, and every other failure is an event.
- A changed history ends the stream. Continuing after a reset event would repeat messages for a page that has no listener for it.
- A stored JSON message can have CR or LF between its tokens. Several `data` lines cannot represent CR, and would multiply a message of
  line breaks by seven. They become spaces.
- A stream's connection is never idle, so one ticket could have held all 8,192 HTTP connections, including those of the probes. One limiter
  divides them by token and session. It replaces none: the existing bound on calls is 16 times the connections.

With three local nodes on a shared, overloaded machine, a Python client received 10 messages of 1 KB in 2 ms in each of three runs, and
100,000 in 482, 675 and 668 ms.
