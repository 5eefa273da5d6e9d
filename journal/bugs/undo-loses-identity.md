# A track that a supervisor had identified and then ended or merged came back from an undo without that identity

- State: fixed
- Kind: picture
- Found by: a trial of the console
- Test: `LastingCorrectionsTest.anUndoGivesATrackBackTheIdentityThatItWasGiven`

A removed track goes on under a new id, and dropped its label with the old one. The removal now keeps the label, in the row's notes, and gives it back at an undo or when
the correction runs out. An undone merge also takes back a label that it had lent to the survivor.
