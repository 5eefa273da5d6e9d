# Reports that have waited 3 s through a fault can be refused as `overload` by a worker with time for them

- State: open
- Kind: overload
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.aSmallCoastIsNeverToldOfAnOverload`

With 800 objects on three simulated nodes, 15 of the first 60 seeds refuse a report as `overload`. `keepsEveryPromiseWhenStandbysGoBySummaries` plays only seeds 1 and 2, so it fails whenever a change shifts such a run onto them.

The first refusal of each of the 15 was traced. The worker had no shortfall, and its links were not full. But 2,000 to 3,200 rows had waited 2.7 to 5.6 s through a fault.
`Turn.timelyByMs` spares a queue of under 2,000 rows, or one that has waited through an outage. No outage was excused in any of the 15, so the rows were refused as too late for the promise of 3 s.
Summaries play no part in it.

The refusal is explicit, and loses nothing that was saved. But a sensor that does not resend loses reports that would have taken one step. No fix has been tried.
