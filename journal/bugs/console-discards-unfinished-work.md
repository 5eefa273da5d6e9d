# The console can discard a half-typed MAYDAY, a note or a drawn zone

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none, since it takes a browser on a cluster

- Esc closes the form of a call or a note, and what was typed is gone. The key `d` does nothing while *Areas* is open.
- A zone that is closed by a click one pixel off its first corner is refused as "Self-intersection". The only way out discards it.
- A hold's reason must be typed again if it is too long. With no archive, it is asked for, and only then is the hold refused.
