# A `distress_cancelled` report does not end a call that is listed without a position

- State: fixed
- Kind: distress
- Found by: an independent record of requests, and an independent test of the feeds
- Test: `CallsTest.aCancellationThatIsSavedAsAnObservationEndsAListedCall`

Only `/v1/calls` wrote to the list. The call stayed under `unplaced`, and was later raised on the calm ship.

The node that takes the report now tells the list once it is saved (`ReportedCancellations`). That costs a look at each row's condition. The sender does not wait for it, so a node that dies just then leaves the call listed.
Of the cancellations that end no listed call, a node notes five a second, in case the call comes later.
