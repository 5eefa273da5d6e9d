# On links with three quarters of the bandwidth that they need, about a dozen objects of 60,000 are live twice for up to 16 s

- State: open
- Kind: picture
- Found by: [the fault suite](../promises-of-0.14.0.md), in `narrow-links`
- Test: none, since it takes real processes at full size

Thirteen objects were live twice for over 10 s. The five that were listed began 11 to 20 s after the links were narrowed. In each, both tracks had been fed by the same ship. In two, both tracks had an identity and lay within 20 m of her.

It was not traced. The tracker's upkeep is [held to a share of full links](../link-budget.md), which may delay what shards tell each other about their edges. A smaller run of the case passed.
