# In a storm, `/v1/alerts` gives a cursor that the stream refuses with 414

- State: fixed
- Kind: reads
- Found by: an independent test of the stated limits
- Test: `AlertPictureTest.aListThatIsReadInAStormHasACursorThatFitsAnAddress`

Every alert that was newer than the read's barriers got a floor in the cursor. A first version needs none. If over 500 others do, the read takes new barriers, which cover the past of all that it had seen; after five rounds it answers 503.
A stream whose own floors outgrow an address gets 410.
