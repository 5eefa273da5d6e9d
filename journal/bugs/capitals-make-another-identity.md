# A beacon that is written in capitals raises nothing, and an aircraft is live twice

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `CallsTest.anIdentityInCapitalsIsTheSameAtEveryDoor`

Any text but `mmsi:` and `icao:` in lower case was hashed as an identity of its own. Only watch lists and corrections put it right.

`TypedIdentity.inOneForm` now does so for reports in either format, calls, names and queries, and the search for distress in a flood knows the other spellings. A report whose identity packs into its key never reaches that function.

What is stored is not rewritten. A query also asks for the text as it was typed and for the usual capitals (`TypedIdentity.spellings`), and a name that was stored under another spelling counts until it is replaced.
A track or an alert that is open under another spelling during the upgrade keeps it, and its craft gets a new one.

At first, an upgrade parted a craft that was spelt so from its track, and left its alert behind, where no cancellation reached it. A worker now also puts into form what it takes over, and what an older node passes on (`OldSpellingsTest`, `RestoredAlertsTest`).
See also [what is left while the releases are mixed](old-spelling-doubles-during-upgrade.md).
