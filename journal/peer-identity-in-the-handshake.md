# The peer's identity in the handshake

## Problem

Three nodes with DNS names restarted with one another's IP addresses, and DNS followed 5 s later. No commit of 30 succeeded in the next 60 s. Each
connection had reached the wrong node, which dropped its frames but kept it open, so no name was resolved again. Reading the code showed three relatives:
a lookup shared the dial's timeout of 1 s, a wrong IP address that accepts connections hid a name's other addresses, and every reconnection needed DNS.

## Options

| Option | Result |
| --- | --- |
| The recipient closes a connection with a frame for another node ID | Rejected. After a disk replacement, frames for the old and the new ID share one correct connection. |
| Resolve periodically, and close if the IP address is gone | Rejected. A wrong answer would close correct connections, and a proxy with a stale target stays unnoticed. |
| Refuse a handshake whose advertised address differs from the dialed one | Rejected. Seeds and the endpoints of `init` may be aliases. |
| Compare those addresses, and end a connection with different ones after 1 s | Chosen. Messages that only one node may receive carry its ID, now also peer reads and the join requests of `init`. |

With it, all 30 commits succeeded 1 s after the DNS update.

A protocol version 3 was the first plan. Release 0.4.0 closes the connection at an unknown version, so that needs a second dial with version 2. Any reset between
two current nodes would then also have produced an unchecked connection. Instead, the parity of the instance ID announces the exchange: 0.4.0 draws only odd ones.

A connection to a node of 0.4.0 is not checked.
