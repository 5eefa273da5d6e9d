# About one small random world in seventeen has a craft that is hidden, misplaced or doubled for a while

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.aSteadilyReportedCraftIsShownOnceAndInItsPlace`

The aim is one in 500. There is no one cause. `harbor-watch worlds --shrink 30` lists them. About twenty were traced, and these causes were fixed, each with its world in `BrokenWorldsTest`:

| cause | fix |
| --- | --- |
| An aircraft's wild fixes collected on a hidden namesake, whose gate had grown for a minute, until it was shown. | A flight that falls silent while its transponder goes on elsewhere ends. |
| A ship whose first fix was wild was hidden at its second. | Of two lone fixes over 2 km apart, both are shown. Doing so at any distance gave an aircraft with a dead log a track for each fix. |
| A merge forgot that the stated velocity was false. | It keeps that. |
| Two boats that one radar always resolved were merged when a third came within 150 m. | Nine of a sensor's last twelve scans tell two apart in a crowd too. In five storms that cut id switches from 0.34 to 0.29 an hour. |
| The rule of the first row ended a far flight that shares an identity and reports seldom. | It waits 25 s for a flight over 15 km off. |
| A second ship with an identity lost its first fix with its nameless track, when its radar went. | That track waits for the second fix, and the first counts. |
| [Long hulls](f3-long-doubles-by-cause.md) and [late relays](b13-late-relay-shows-ship-again.md). | See there. |

On 1,200 fresh worlds the first three and the relay's moved the count only from 72 to 71. The tail is long. These were traced, and are left:

- A second ship with a shared identity is hidden until its second fix, which at anchor is three minutes. Showing it would show every wild fix too.
- A hull that is split in up to half of all scans.
- A ship whose stated course is reversed, and that reports twice a minute, leaves its old track live for up to 77 s.
- Plots with errors of 70 m start a track beside a named ship at anchor.

All 85 broken worlds of the first 1,500 were shrunk for 0.9.0. The largest groups were boats in company (22), a shared identity (16), split hulls (15), and nameless craft under slow radars.
The last three fixes of the table, and the boat that leaves its berth, came of that. Each test fails without its fix. [Fresh worlds](../doubles-of-0.9.0.md) show how little that moves the whole.

Under a radar that turns in 7 to 10 s, a track that has missed a scan or two can leap 200 m to another craft's plot. That was traced twice, and has had no fix.
Counting the errors of rough plots when a nameless track lies beside a named ship at anchor changed no world.

Of 60 absent or misplaced craft from seed 770001, three were aircraft heard by two receivers, of which one cuts its times to whole seconds. The true one's clock then seems to be ahead. Counting the other for less
when clocks are anchored, and learning no clock against its fixes, took 2,000 worlds from 90 broken to 91. It was not kept.

Six of seven misplaced named aircraft from seed 2100001 lay along their course, as a wrong clock puts them. Anchoring clocks before they have settled took 1,500 worlds from 79 broken to 78, but doubles from 8 to 10.
Taking a flight's only receiver to keep true time gave 78. Neither was kept.
