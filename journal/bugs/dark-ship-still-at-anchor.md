# A ship that switched off her transponder at anchor and sailed was still shown at anchor, with her old heading

- State: fixed
- Kind: picture
- Found by: a review of real reports
- Test: `FormerlyTest.aDarkShipKeepsWhatSheSaidUntilHerMotionDisprovesIt`

A status and a heading were only ever replaced by the next fix. Once a transponder has been silent for 20 s, they are now held against the plots. A ship that has left her
swinging circle, or has turned by 25 degrees, loses her heading, and any status that says that she is at rest. She keeps her name.
