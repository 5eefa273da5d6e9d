# Some CSV files are misplaced or misdated with no message

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AsSavedTest.whatBearsOnATimeOrAPlaceIsHeeded`, `AsSavedTest.whatMayBearOnThemAndIsNotUnderstoodIsNamed`

Nine files were hours, years or a hemisphere off. Each reader looked for the words that it knew, and passed over the rest. Now the rest gives a message.

| what | is read | gives a message |
| --- | --- | --- |
| A remark in a position's heading | Units, `(W)`, `(negative south)`, `(west positive)` | Any other word |
| A hemisphere | N, S, E, W, and O under `E/O` or `O/W` | Any other cell, and a lone S, W or O beside a position |
| Minutes and seconds | Also with "decimal" in the heading | Whole degrees that a number under 60 follows, under another heading |
| A zone | A heading's, or a column's | Any other remark or cell, and columns such as `AM/PM` |
| A time | A time of day with an offset beside a date; Greek, Korean, Chinese, Japanese and Arabic AM and PM | Any other foreign word, which costs the row; `24/03/14` |

Cost: some right files now get a note, such as those with two-digit years, unless `--date-order` is given. A column that bears on the time under a
heading that looks like no zone is still passed over. The tester's case and the earlier CSV cases pass with `decode`.
