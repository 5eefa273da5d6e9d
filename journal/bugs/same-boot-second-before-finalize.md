# Until an upgrade from 0.12.0 is finalized, two boots from one snapshot whose clocks read the same second can have their histories joined

- State: fixed
- Kind: data
- Found by: a developer
- Test: `RewindSimulationTest.norIfEveryBootReadsTheSameTimeBeforeTheUpgradeIsFinalized`, `ErasTest.soDoThoseWhoseClocksReadTheSameSecondBeforeTheUpgradeIsFinalized`

Below level 3, eras kept to the clock, so that a node of 0.12.0 ranks them as before. Both boots then used the same terms.

What 0.12.0 takes for an era has 100,000 terms, and uses a few. It is now an *age* with room for a thousand more eras of 80 terms, and a draw is among those of the next ten seconds.
So [the odds](two-boots-can-share-an-era.md) are one in ten thousand, whatever the clocks say, against one in two million after `finalize`. With one second's eras alone, 1 of 200 simulations, each with many boots, drew one twice.

On three real nodes with data of 0.12.0, two boots with their clocks set alike lost none of 3,456 observations.
