# A ship that states no size could keep a named neighbour's echo for its own

- State: fixed
- Kind: picture
- Found by: the `real-coast` scenario
- Test: `SizeTest.aShipGivesUpAnEchoOnceAnotherTransponderIsHeardThere`

Two named ships 85 m apart in line took turns at one's plots, which counted as a double for 14 s. Only nameless tracks were rivals for an echo. A ship now gives up an echo within 30 m of a track whose own transponder is being heard.
