# A safety text that tells of trouble with none of the known words for it, such as "RUDDER GONE IN SURF", reaches no officer

- State: open
- Kind: distress
- Found by: the fix's author
- Test: `SafetyTextTest.soDoesTroubleThatIsToldInOtherWords`

A text is shown for a person to judge only if it has a word from a list, and is otherwise counted and dropped. Showing every safety text as a `caution` would
close the gap, at the cost of an alert for each greeting and test. See [safety-texts](../safety-texts.md).
