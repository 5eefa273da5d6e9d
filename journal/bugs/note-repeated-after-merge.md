# A note that is resent over a minute later is kept twice if its alert has been merged

- State: open
- Kind: reads
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.aNoteThatIsResentLongAfterItsAlertWasMergedIsKeptOnce`

The note goes on to the survivor with no version, so only its age can show that it is a repeat. No fix has been tried. Left to try: the survivor keeps the version that each inherited note had, and the gateway passes on the officer's.
