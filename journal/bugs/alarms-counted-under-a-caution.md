# In a storm of many rules, alarms are counted by an alert that is only a caution

- State: fixed
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.theAlertThatCountsForManyRulesIsAsGraveAsTheGravest`

The alert had the priority of the first rule that it counted. It now rises to the gravest.
