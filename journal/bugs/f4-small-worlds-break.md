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
| [Long hulls](f3-long-doubles-by-cause.md) and [late relays](b13-late-relay-shows-ship-again.md). | See there. |

On 1,200 fresh worlds the first three and the relay's moved the count only from 72 to 71. The tail is long. These were traced, and are left:

- A second ship with a shared identity is hidden until its second fix, which at anchor is three minutes. Showing it would show every wild fix too.
- A hull that is split in up to half of all scans.
- A ship whose stated course is reversed, and that reports twice a minute, leaves its old track live for up to 77 s.
- Plots with errors of 70 m start a track beside a named ship at anchor.

Nameless boats under slow radars, and boats in company, are the largest groups that were not traced.
