# A nameless hull under way that every scan splits was shown as two live ships

- State: fixed
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `SizeTest.aHullThatEveryScanSplitsIsLiveOnce`

A hull that gives a plot at each end in every scan gives the very reports of two boats in line. Both tracks were live. Now [the rule for close tracks](../two-only-while-shown-two.md) leaves one unconfirmed, if they began together, sail in line within 300 m in clear water,
and no scan has seen just one. Nothing is hidden. The cost falls on a tug and its tow under a radar that never misses.

Without the last condition, convoys lost 0.2 points of a coast's live time. A hull at rest [is still taken for two](hull-split-in-most-scans.md).
