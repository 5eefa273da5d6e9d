# A note that was resent over a minute later was kept twice if its alert had been merged

- State: fixed
- Kind: reads
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.aNoteThatIsResentLongAfterItsAlertWasMergedIsKeptOnce`, `AlertDeskTest.soIsOneThatFirstCameAfterTheMergeButTheSameWordsOnALaterVersionAreNew`

The note went on to the survivor with no version, so only its age could show that it was a repeat. The gateway now names the alert and the version that the officer saw,
and the survivor keeps both for each such note. The first case was rerun on a real node.
