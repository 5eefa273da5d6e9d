# In a large plain JSON flood on small nodes, a few reports of distress are not confirmed as saved

- State: open
- Kind: distress
- Found by: the project's own floods
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

Three floods left 12 of 630, 1 of 720 and 2 of 680 unsaved. A body with distress now waits 800 ms for its turn to be read, and not 100. That was not enough.

These runs are of the flood above, on a busy machine whose other work swamps any difference between the builds. Each offered 144,000 reports a second.

| build | distress not confirmed | saved a second | least on the screen |
| --- | --- | --- | --- |
| 0.6.0 | 0 of 763 | 93,000 | 99.4% |
| 0.6.0 | 28 of 755 | 27,000 | 87.2% |
| with the longer wait | 0 of 751 | 47,000 | 83.0% |
| with the longer wait | 14 of 745 | 12,000 | 96.3% |
| the same, answering 429 as 0.6.0 did | 0 of 749 | 18,000 | 94.7% |

One run of `--objects 3000 --times 95` on one core confirmed all 737. The flood with `--times 40` was not run again.

It was not traced whether the 14 were lost or only unconfirmed. Those runs had the [attempt at answering 503](b2-repeat-refused-as-overload.md), since
undone, under which a reply could not confirm one line. A request can also time out on a starved
event loop ([C4](c4-json-swamps-event-loops.md)), or be turned away at the limit of connections or memory. Distress in a request of its own is confirmed more surely.

To see it alone, run `harbor-watch flood --data DIR --objects 6000 --times 12 --more-objects --plain` with three nodes on two cores.
