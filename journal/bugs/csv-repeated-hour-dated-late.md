# When the clocks go back, a table with HHMMSS times has an hour dated an hour late

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.theHourThatIsRepeatedKeepsItsOrderWithPackedTimes`

A trial reading of the date at noon counted in the order that tells the two hours apart. It is now read as UTC, which leaves that
order alone.
