# Adding one exception to a rule ends the alerts of all ships inside, and raises them anew

- State: fixed
- Kind: rules
- Found by: an independent test of the console
- Test: `OrderJsonTest.aRuleKeepsItsKeyWhileOnlyItsExceptionsChange`

A rule's key was a print of all its JSON. Leaving `except` out of the print would have changed stored keys, so a zone that is saved takes over its former rules' keys (`RuleKeys`), and stores them if they differ. That needs level 3.
