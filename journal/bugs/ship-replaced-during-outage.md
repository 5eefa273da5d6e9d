# A ship that takes another's very berth in an outage bears its name, and an ended boat returns if it and a neighbour both turned

- State: open
- Kind: picture
- Found by: the `outage` scenario
- Test: `EncountersTest.aNewcomerOnTheBerthOfAShipThatLeftInAnOutageIsNotLiveUnderHerName`

No report tells what happened in an outage.

A ship at anchor is heard every three minutes. Until then, a newcomer on its berth gives the reports that it would have given by staying. We keep the name, since nearly all ships stay. The cases are in [b10](b10-name-passes-between-ships.md).

Two nameless boats, each of which can have gone to either of two places, give the same reports whichever went where. If a supervisor had ended one, a guess would hide the real boat half of the time.
So both are shown, and the order can be given again. `LastingCorrectionsTest.neitherOfTwoBoatsIsHiddenIfBothHaveTurned` holds that side. An ended boat that has changed its speed likewise gives the reports of one that has gone, and a newcomer.

Showing each named ship at rest as unconfirmed until its next fix, after an outage of over 100 s, was tried, and passed the test. But in four runs of `outage`, such a rule took live objects from 96.2% to 94.5%, while wrong names stayed
at 0.004%. Zones judge only live tracks, and `ScenariosTest` refused it, so it was not kept. Showing the name as `formerly` would make every excepted ship a stranger to its zones. Left to try: telling the supervisor of an order that has lapsed.
