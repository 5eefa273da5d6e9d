# Beside a node of 0.12.0, a few false fixes raised a zone's alarm

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `RuleAlertsTest.anAnswerLateInTheWaitLeavesNoDoubt`

It came with the fix for [briefly heard ships](briefly-heard-ship-is-not-judged.md), which took 20 s of silence for a denial. Such a track is now judged once every shard has denied it, or [with doubt](briefly-heard-ship-beside-silent-shard.md) after two minutes.

On three real nodes, of which one ran 0.12.0, the false fixes of 48 listed ships now raised nothing.
