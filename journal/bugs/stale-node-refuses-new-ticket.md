# A node that had missed a token refused its tickets for good

- **Found by:** an independent test of tenants.
- **Symptom:** A cut-off node answered the ticket of a new token with HTTP 401, after which an `EventSource` never reconnects.
- **Cause:** A token names the table version that has it, and a ticket did not. An `unavailable` from the first check was an HTTP error too.
- **Fix:** The ticket of an issued token has that version, and `unavailable` is always a `failure` event.
- **Cost:** Up to 17 characters in a ticket.
- **Test:** `TestNodeThatLacksTheTokenOfATicketLetsTheBrowserReconnect`
