# Unread error responses were outside every bound

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** 26 connections that did not read their errors added 2.6 GiB to the heap.
- **Cause:** Only query results had reservations, and an error quoted a whole invalid ID.
- **Fix:** A stream reserves all its queued responses, and stops receiving while it cannot. An error quotes 100 characters of an
  ID.
- **Cost:** Two more lock operations per batch of responses. Not measured.
- **Test:** `TestUnreadErrorResponsesAreBounded`
