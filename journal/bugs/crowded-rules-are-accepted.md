# Zones that could never all judge one place were accepted

- State: fixed
- Kind: rules
- Found by: a review of the promises
- Test: `CrowdingTest.oneRuleTooManyOverAPlaceIsRefusedButACrowdMayBeEdited`

Counting by boxes would refuse sound sets, such as many long cables. `Crowding` counts exactly, at one place in each zone, for about a second at most, and the put gets 409 with
that place. [Not every crowd is found so](crowded-rules-do-not-judge.md).
