# After an outage of over 30 s, an ended nameless boat can be shown again if its last velocity was wrong, over 12 ships were near, or it turned into another shard beside one

- State: open
- Kind: picture
- Found by: the fix's author
- Test: `PowerCutTest.soIsANamelessOneWhoseLastVelocityWasWrong`

This is what the fix of [the wider fault](correction-lost-when-its-boat-cannot-be-traced.md) leaves. None of these is shown to be unavoidable.
