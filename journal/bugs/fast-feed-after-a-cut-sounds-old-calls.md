# After a short cut of its link, a feed with a fast clock sounds ended calls anew with no `doubt`, and holds a cancellation for a minute

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: none, since it takes two feeds, a wrong clock and a cut link on real nodes

One of two feeds is 300 s fast, and its link is down for 15 s. Meanwhile one call is closed, and two are cancelled. When it returns, all three sound as new emergencies. With a true clock, two have `doubt`, and the third is inactive at once.

After an attempt in doubt, `Packet.mayYetBeSaved` judges a `future` row by the machine's own clock, and resends it for 60 s. Only then does the feed post it as a call, with its age.
[The gateway](future-distress-raises-nothing.md) hears the row at once, dated by its arrival. Before it did, the same false alarms came, and the MAYDAY itself was held for 52 s. Nothing has been tried.
