# A safety text that told of trouble with none of the known words for it reached no officer

- State: fixed
- Kind: distress
- Found by: the fix's author
- Test: `SafetyTextTest.soDoesTroubleThatIsToldInOtherWords`

A text was shown only if it had a word from a list. It is now shown unless all its words are routine. See [safety-texts](../safety-texts.md).
