# A craft with no echo hides a nameless one that it was never seen apart from, and a boat that is hoisted aboard can stay on the screen

- State: open
- Kind: picture
- Found by: random encounters
- Test: `EncountersTest.aDroneThatIsFirstHeardWellBelowAHelicopterIsShown`

This is what [remembering encounters](../encounters.md) left. One echo and one transponder at one place are one craft or two, and only their past can tell. It does not in these cases:

- A drone is first heard right over its boat, which is under way. A nameless drone whose Remote ID comes into range gives the same reports.
  [A boat at rest is now shown](drone-hides-boat-that-launches-it.md). The cost is an unconfirmed twin for a drone that has hovered for 45 s before it is first heard.
- A drone is first heard right below a helicopter, and within 200 m of its height. One craft's two heights can differ by that much. The test shows this one.
- A craft's own echo closes on it by degrees, as on its way towards a radar that is degrees off. It then keeps an unconfirmed twin. This came with remembering encounters.
- The two were never over 100 to 200 m apart, or the named one came up slowly in the other's very wake, as late fixes do. Its name can then stay on the other when they part.
- Both had an echo, and lie too close for the radar to resolve. The nameless one is missing until they part, and then has a new id.
- The other way round: a ship with no echo hoists a boat aboard just as she gets one. The boat stays on the screen beside her, unconfirmed, until a supervisor merges it (`andTheBoatLeavesTheScreen`).

Taking every pair that closes for two was tried. It doubled or trebled the seconds for which ships with late or drifting fixes were live twice.

A ship that states no size can also [take a nameless neighbour for her echo](unsized-ship-takes-nameless-neighbours-echo.md).
