# After all nodes restart under overload, a dense harbor takes about two minutes to fill again, and a ship can be live twice

- State: open
- Kind: picture
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 417004 --faults kill pause move-cells empty-disk partition kill-all` on three cores showed the double once

Three nodes and the audit's clients shared three cores. In two audits of an upgrade, only 134 to 181 of a harbor's 625 ships were live at the worst. In the run above, one was live twice for 27 s.

Neither has been traced, nor compared with 0.9.0. An overloaded worker now [rations new tracks](../one-queue-one-deadline.md), which may be a cause of the first.
