# Without the controller, distress among late positions got 429, and its alert came up to 15 s late

- State: fixed
- Kind: distress
- Found by: an independent test that recorded clients through faults
- Test: `LatePositionsTest.distressIsHeardThoughOtherPositionsHoldEveryPermit`, `LatePositionsTest.distressThatIsDatedAheadIsHeardAndSavedAsOfItsArrival`

A node takes four posts of late positions at once, and took the permit before it looked for distress. Each post tried the controller four times for its last known positions, and so held its permit for 8 s.

Distress is now heard first, under permits of its own. Last known positions are written from the node's own copy, and tried again only if another node was quicker, so a post fails at once without the controller.
With `partial=true` its lines are then in `again`. More permits would only have filled later.

The same screening refused distress that was dated over 5 s ahead, unheard. It is now heard, and stored as of its arrival. At first it also became a last known position, but each repeat then put an older place back, as a second test found. A cancellation so dated is still refused.
