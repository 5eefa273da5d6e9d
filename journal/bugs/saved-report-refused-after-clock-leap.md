# A report that was saved could be refused as late, if its worker changed while most clocks leapt ahead

- State: fixed
- Kind: data
- Found by: `AlertSimulationTest`, seed 22
- Test: `RouterTest.butNotIfThatWorkersClockHasLeaptPastWhatItRemembers`

A worker saved a report and died before it answered. The router asked the next worker, and took its word, since that one knows what was saved. But the cluster's clock had leapt by an hour, so the
report's id had expired, and the answer was `late`. After an attempt of unknown outcome, a refusal of a report that is older than the window for repeats now becomes a 503.
