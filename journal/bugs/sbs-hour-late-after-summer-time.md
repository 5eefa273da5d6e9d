# A BaseStation link that was quiet while the clocks went back had all later reports refused as late

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `BacklogTest.aLinkThatIsQuietWhileTheClocksGoBackFindsItsNewZone`

It came with [keeping a link's zone](late-distress-not-renewed.md), and no release had it. After a silent hour the times seemed to run on in the old zone. A zone is now given up once it makes a line 45 minutes old.
