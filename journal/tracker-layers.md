# The tracker's packages run one way

**The problem.** Ten of the tracker's eleven packages formed one cycle. They were named after topics, such as identity, and each topic had a record on `Track` as well as rules that read `Track`.

| option | why, or why not |
| --- | --- |
| Stages in the order of a report's way, each with its own columns | The way is not one way. A gate asks what the judge has found, and a review merges tracks and writes rows. It would have meant a rewrite. |
| Interfaces between the old packages | They would have hidden the cycle, and put a virtual call in the report's path. |
| **Layers by what a class needs: records, then evidence, then rows, then rules that change tracks, then association** | Chosen. |

I had expected hundreds of tangles. With each class given a layer, the bytecode showed 45 uses that pointed upward, and many of those were constants. Two classes had to be split, `Mooring` and `Passage`.
A digest of all rows, memos, lineage and revisions in three scenarios is the same before and after, and so is the time, within 2%.

The price is 18 packages, and many members that are now public.
