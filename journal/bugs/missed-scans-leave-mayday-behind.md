# A nameless casualty that scans missed for 20 s sailed on with no alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fix for gaps
- Test: `UnseenCasualtyTest.soItIsIfScansHaveMissedHerForAWhile`, `UnseenCasualtyTest.anEchoThatOnlyFadesNowAndThenRaisesNoSecondAlert`

Her radar went on scanning, as in rain or behind a ship. [The first fix](radar-gap-leaves-mayday-behind.md) gave a new track the alarm only if nothing had watched, and only on her course.

For five minutes, any new track that begins within her reach may now be hers, unless a boat that was known can have come there unseen. It gets the alarm too, once it is 80 m from her last place. Without that distance, an echo that fades now and then would raise an alert each time.
