# After a site is lost at the national peak, its successors refuse reports that could have waited

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.oneThatIsShorterOfTimeLosesLittleMoreThanWhatIsOverdue`

See [the runs](../site-loss.md), which refused 21 to 36%. A successor's queue began a strain, which refused what could have waited. It now has [a respite](../passing-queues.md#brought-back), which cures a model of a successor that is a little short of time.

**That did not cure the real case.** One run on a quiet machine refused 34%, and 52% in the ten seconds of the loss. Nothing saved was lost, and the worst 10 s had a p99 of 2.3 s on the stream and 2.5 s on screens.

The survivors' cores are full, so much of that must be refused. The test shows the rest: a worker that is too far behind for a respite throws away rows that it could still have published.

With [even heirs and cheaper takeovers](../heirs-and-the-flush.md), one run on a quiet host refused 0.1%, and one on a busy host 6.9%. One with 10,000 zones and the site's return refused 13%.
