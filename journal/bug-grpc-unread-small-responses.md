# Unread small gRPC responses had no budget

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** 16,000 unread responses of 60 KB held 1 GiB without a timeout.
- **Cause:** Only messages from 64 KiB were tracked until gRPC had written them.
- **Fix:** Every message is.
- **Cost:** The trailers of a unary call can need a packet of their own. Not measured.
- **Test:** `TestUnreadSmallResponsesKeepTheirReservations`
