# `cot` forgot the other nodes just as its own was cut off

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `SparesTest.aNodeThatIsBeingCutOffDoesNotMakeItsReadersForgetTheOthers`

A node that is being cut off goes on answering, and lists its peers as down. [A reader that had learnt them](added-nodes-are-never-used.md) kept only the last answer, so three `cot` of five stayed silent through the cut.

A node that has been seen up is now kept for as long as it is a member.
