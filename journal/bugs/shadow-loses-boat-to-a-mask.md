# A boat that was unseen for 30 s in a mask, and did not hold her course and speed, was never shown again

- State: fixed
- Kind: picture
- Found by: an independent test of the fix for masks
- Test: `BoatsInMasksTest.aBoatThatComesOutOfAShadowIsShown`, `BoatsInMasksTest.twoBoatsThatHaveGivenOnePlotAreBothShownAsTheyPart`

While scans went on, `MissingBoats` took only a track that began within 25 s for a boat that had manoeuvred. So a headland, a ship or rain lost her. So did two boats in company, whose tracks had been merged.

She is now looked for until a track is found, for up to five minutes. A new track that parts from a shown one at its speed is shown too. [What that cost](../radar-masks.md#what-failed).
