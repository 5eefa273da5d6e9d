# After a takeover, the track that lists a bearing or a late position took a boat's plots

- State: fixed
- Kind: picture
- Found by: an independent check of clients' records
- Test: `UntrackedReportsTest.theTrackOfABearingOrALatePositionTakesNoPlotAfterATakeover`

Such a report is listed on a track of its own, which the next step ends. Only the worker's memory said which tracks those were. Its successor took them for first plots with an error of 1 m,
so a boat beside a direction finder had the bearing among its observations.

A new worker now finds them among the rows, and ends them before its first report. They are the only tracks that have had no hit, which every release has stored, so no format changes and a takeover from 0.12.0 is covered too.
They are read at once even where other rows are read on demand, since a search would else meet one in the middle of a step. That costs one look at each hidden track's memo in a takeover.
