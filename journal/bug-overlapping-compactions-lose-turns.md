# Compactions of overlapping runs lost turns

- **Found by:** the developer of the adapters, with random runs that start or resume during another run's model call.
- **Symptom:** A stored question was in neither the session nor a summary, in 8 of 400 seeds.
- **Causes and fixes:**
  1. Two runs that had read an empty history both stored a summary. The runner hides what precedes the last one, so the next compaction removed the other
     unread. The second compaction now fails with `HistoryChangedError`.
  2. A shared `RunContext` remembered only its last resumed run. A resumed run now remains a possible caller until its end is certain, or until a compaction.
  3. A compaction discarded the inputs of the context's other runs, whose compactions then used a pause of another run. Their input now counts as unknown.
  4. A result answered every pause with its call ID, but only the last was compared. All of them are.
- **Cost:** With a shared context, a compaction after a failed resumed run keeps more items.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: "refuses the second of two summaries", "keeps the turn of a concurrently resumed run" and
  "a run that compacted and paused meanwhile". Only the random runs showed the fourth cause.
