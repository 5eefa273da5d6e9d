# A craft whose identity is sent in capitals is shown twice while a cluster is being upgraded from 0.13.0

- State: open
- Kind: picture
- Found by: an independent test of a rolling upgrade
- Test: `EarlierWorkerTest.itKnowsACasualtyAgainWhoseIdentityIsSentInCapitals`

A new node puts `icao:4CA7B3`, `MMSI:…` or nine bare digits into their one form. A worker of 0.13.0 takes that for another craft, and starts a second track, with a second alert if it signals distress. On three real nodes, all were merged within 30 s of the last node's upgrade, and the first alerts kept their acknowledgements.

Senders that write identities in the form that the manual gives, as the feeds do, are not affected. The cure would be to leave spellings alone below level 4.
