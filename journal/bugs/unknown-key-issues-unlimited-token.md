# A request for a token with a key that it did not know, such as `bbox`, got an unlimited token

- State: fixed
- Kind: access
- Found by: an independent check of 0.9.0
- Test: `AccessTest.aLimitThatIsNotUnderstoodIssuesNoToken`, `InterfaceTest.anOrderWithAKeyOrParameterThatItDoesNotKnowIsRefused`

Each endpoint picked the keys that it knew out of the body. Every order now goes through `Params.order`, which refuses other keys, repeated keys and
parameters in the address. Observations, names and calls are reports and not orders: refusing one for a new field would lose it.
