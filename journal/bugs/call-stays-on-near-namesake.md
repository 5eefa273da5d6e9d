# A call stayed on a namesake 8 km off though its casualty was then heard on the spot, and the namesake could cancel it

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `DistressSignalsTest.aCallLeavesANamesakeThatIsOnlyNearForTheShipThatIsThenHeardOnItsSpot`

Only an alert with no track sought its craft. One whose track is only near its calls now goes on asking every shard, and moves to a craft within a mile of them.
A craft that has been seen elsewhere does not come to fit as time passes. Such an alert costs a letter to each shard every second, as one with no track does.

See also [two calls in one alert](joined-call-of-unheard-namesake.md).

The case that showed it passes on three real nodes.
