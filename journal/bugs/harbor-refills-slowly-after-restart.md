# After all nodes restarted under overload, a dense harbor was slow to fill again, and a ship could be live twice

- State: fixed
- Kind: picture
- Found by: the audit
- Test: `RefillTest`

In two audits of an upgrade, on three shared cores, only 134 to 181 of a harbor's 625 ships were live at the worst. In another, one was live twice for 27 s.

Cold nodes save only a part of the reports for half a minute or more, and the tracker took the [missing plots](../missing-scans.md) for signs of long hulls. The ration of births was not the cause.
While most plots are missing, many ships are still only unconfirmed, and [an id can pass to a neighbour](id-passes-to-neighbour-while-scans-are-lost.md).

The fix was checked on replays of two audits. The one audit that was run since decided nothing: on a machine with twice as much work as cores, its restarted nodes saved almost no reports.
