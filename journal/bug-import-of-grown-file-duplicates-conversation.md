# The import of a grown file stored its first conversation twice

- **Found by:** the tester of the operator's tools.
- **Symptom:** The sessions `train` and `train/1` had the same conversation.
- **Cause:** The only conversation of some files gets no number.
- **Fix:** Before `NAME/1` is created, it is compared with `NAME`, and refused with advice if they agree. The documented names are
  unchanged.
- **Cost:** Two more calls for such a file.
- **Test:** `TestGrownFileDuplicatesNoConversation`.
