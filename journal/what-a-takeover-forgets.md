# What a takeover forgets

**The problem.** The longest doubles of long runs came from state that a new tracker forgot or revived. Nobody had a list of what a tracker keeps outside its rows.

**The method.** A program replaced the tracker of 3,000 objects of `real-coast` at second 100, and compared every field of every track before and after. What lies outside tracks, and the parts that this run did not use, were read.
Nothing was tested piece by piece. The judge is the picture: `quality --change-hands` replaces all trackers and moves busy cells by turns, and [its runs](verdicts-that-lapse.md#runs) are the evidence.

**The rule.** A piece may be lost if its absence gives doubt, or more work, and never a verdict. A row must not say what the tracker has since found to be false.

## Saved

A row has the filter, the score, the name, the kind and the height. Its tracker state and notes have the scans that saw it, its doubts, its hull, its transponder, its remembered neighbours, its alarm and any correction.
`Pieces` lists them. The sensors' biases and rhythms, the radars' cover and the closed areas are saved every 5 s.

## Was not safe, and is now

| piece | what a takeover did | now |
| --- | --- | --- |
| That a berth was seen empty | It believed the departed ship's last fix again. | Saved with the transponder. 0.14.0 passes over the bit. A hidden track's fix claims no berth either, which covers 0.14.0's rows. |
| A hidden ship's falling score | Misses write no row, so it gave back the score with which she had left the screen. | One row is written when she becomes hopeless. |
| Late points of a trail | It lost them, and left a gap. | [Published with their reports](bugs/backlog-leaves-gap-in-trail.md). |

## Lost, and safe

| piece | without it |
| --- | --- |
| The census of anchorages | Tracks are judged one by one until it has 20 scans again. It starts from the live tracks. |
| When a kind was last stated, and one plot's claim of a kind | The kind proves nothing until it is stated again. |
| Whether a ship is hemmed in, her dissenting fixes, her rival, the lean of her plots | Each is found again at a review, or from her next reports. |
| A track's last plots, and the sums of plots since its filter ran | A merge of a hull's ends waits a few scans. The row has the position that they gave. |
| The trail | Late reports are compared with the present course. Users keep the published points. |
| Ghosts, and the neighbours of each track | New tracks near an edge wait 1.8 s for them. |
| Review times, the index, its snapshots | They are made again, with every track searched within 16 s. |
| Strays and their runs, and clutter densities | A fast nameless craft needs a new run of plots. |
| Which track each recent plot went to | A copy by a second path may count once as a plot. |
| Links from a lost track to a new one | A `formerly` may be missing. No rule goes by it. |
| The shares of distress in a full tracker | They are counted from the tracks. A caller that got no track must call twice more. |

## Still not safe

- A few late plots that fit no track [lose their trail](bugs/nameless-backlog-lost-in-takeover.md).
- A hidden nameless track gets back the score of its last row, as 172 of 680 strays did. It still needs new plots to be shown, and none was seen to double a craft.
- A takeover still [changes some small worlds](bugs/takeover-changes-some-small-worlds.md).
