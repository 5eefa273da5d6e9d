# A safety text of SOS and up to three words raises distress even if it is no call, as in "SOS MARINE SUPPLIES"

- State: unavoidable
- Kind: distress
- Manual: feeds.md
- Found by: a review of the journal
- Test: `AisSignalsTest.anSosBeforeWhatMayBeANameIsACall`

A firm's name and the call of a boat named MARINE SUPPLIES are the same text, and need different answers. In doubt, it sounds.
