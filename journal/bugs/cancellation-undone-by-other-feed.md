# A saved cancellation is undone within seconds by a feed that did not hear it

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CallOrderTest`, `AisSignalsTest.markedPositionsSayWhenTheCallWasMadeAndWordsOfOneMomentKeepTheirOrder`

The other feed went on marking the ship's positions, and each mark passed for a new call. Marks now carry the call's own time; see [true times](calls-out-of-order-after-outage.md). The tester's case passes on real processes.

The feed still does not learn of the cancellation. Its stored observations go on saying `emergency`, with the call's age, and raise nothing.
