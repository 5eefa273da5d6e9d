# The audit took a former name that had passed the stated limit for lost

- State: fixed
- Kind: tests
- Found by: the audit
- Test: the audit's `names` judge

That playback was answered 373 s after its `to`, and the drone that was looked at had been renamed 27 times since. An identity keeps only about twenty names. For a while the judge excused that.
But the audit was right, and reports it again: it is [a bug of the product](playback-forgets-old-names.md).
