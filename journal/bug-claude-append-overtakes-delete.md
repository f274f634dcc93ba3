# An append overtook an earlier operation of another store object

- **Found by:** the tester of the clients.
- **Symptom:** With two stores on one client, appends and deletes took effect out of call order.
- **Cause:** The operation queue is shared, but only an object's own operations closed its open batch.
- **Fix:** Another object's queued operation closes the batch too.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts`: applies the appends of two stores with one client in call order.
