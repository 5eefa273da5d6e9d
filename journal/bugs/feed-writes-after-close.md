# A feed that closed gave up its spool while its threads still wrote there

- State: fixed
- Kind: feeds
- Found by: an independent study of tests that fail by chance
- Test: `FeedTest.aClosedFeedLeavesItsFolderToTheNext`

On busy cores, 9 of 162 runs of a test could not delete their folder. `Feed.close` released the spool's lock while callbacks were still writing, so the next feed could share the folder with them.
Closing now waits for writes, and forbids later ones.

Closing a stopped feed's `Sender` in the background was tried too. A late `stop` then threw, and the process is about to end anyway, so that was left out.
