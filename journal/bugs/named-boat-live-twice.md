# A small named boat can have two live tracks side by side for over 10 s

- State: open
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: none yet

One of [19 long doubles](unfed-flight-stays-live.md) was a boat of 24 m, with tracks 29 m apart. It was not traced, and no fix has been tried.
