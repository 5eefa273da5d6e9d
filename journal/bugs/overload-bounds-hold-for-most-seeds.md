# In some simulated overloads, over 1% of reports are left in doubt, or a takeover refuses some

- State: open
- Kind: overload
- Found by: a change that shifted the random numbers of the tests
- Test: `ImpatientSenderTest.norDoesItWithAnyOtherSeed`

The tests of a worker under load each play one seed of `LoadRig`. With seeds 11 and 13, a flush at one and a half times the capacity leaves about 1,400 reports refused unheard or saved late, where 950 are allowed.
With seed 13, `ShortOfTimeTest.aTakeoverAsAStormBeginsCostsNoReport` also counts 975, where it allows 82. Neither is traced.
