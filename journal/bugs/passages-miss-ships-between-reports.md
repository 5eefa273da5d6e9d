# "Who was here?" missed ships that did not report within the period

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `PassagesTest.aShipThatDidNotReportInTheSpanCountsByWhereItWasThen`

It looked only at points in the period, and at whole legs into them. It now takes its tracks and legs from playback, and clips each leg by period and height. Both join reports up to 380 s apart, for ships that report every six minutes.
