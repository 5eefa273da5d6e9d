# An officer is not told when their sector is deleted, or when an End is undone

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none, since it takes two browsers on a cluster

If a sector is deleted while someone holds it, their console just stops sounding for it. If a supervisor undoes an End while a colleague has the track's panel open, that still says "Ended". Neither is traced.
