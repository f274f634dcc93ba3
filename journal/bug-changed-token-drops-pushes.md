# A change of a token's rights made subscriptions skip pages

- **Found by** a reviewer of the subscriptions.
- **Cause:** `EndAll` listed the subscriptions, released the mutex between its steps, and then discarded all unsent pushes, also those of subscriptions that had started meanwhile.
- **Fix:** no subscription starts during `EndAll`, so a push is discarded only together with its subscription. The client repeats a request that was not subscribed.
- **Not done:** a check by the subscriber that a push of changes continues the last. Those pushes do not name their start. Pages of a session are checked by their index.
- **Test:** `TestEndAllLeavesNoSubscriptionWithDiscardedPushes`.
