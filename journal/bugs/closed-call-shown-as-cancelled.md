# An open log said that a call was cancelled when a colleague had only closed it

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `shared-alerts.test.ts`

A close clears `active`, which for distress is worded as cancelled. The log now shows the states that the alert last had while open.
