# In Go, `append` to a response's metadata overwrote other responses

- **Found by:** the tester of the SDKs.
- **Symptom:** session IDs of a list and messages of other goroutines' reads changed.
- **Cause:** decoded fields share the buffer of their frame, and only messages had their capacity clipped.
- **Fix:** the connection clips every bytes field directly after decoding.
- **Cost:** none.
- **Test:** `TestByteFieldsHaveNoSpareCapacity`.
