# The name of an aircraft that has vanished lives on another's plots

- State: fixed
- Kind: picture
- Found by: fifteen minutes of the storm with `quality --change-hands`, seed 8103
- Test: `LapsingVerdictsTest.theNameOfAnAircraftThatHasVanishedDoesNotLiveOnAnothersPlots`

**How it showed.** An aircraft was live twice for 32 s. The second track bore the name of one that had been silent for 20 s, and took one radar's plots of the first, 250 m from it.

**The cause.** The two transponders had once been heard in turn, and each had stated its own height. Neither [verdict](../verdicts-that-lapse.md) lapsed when one fell silent.

**The fix.** Both hold only while each transponder keeps time, as of the other's last fix. The silent one is unconfirmed. That seed was not played again.
