# A drone that rose from a nameless boat at rest took that boat's track, and so hid it

- State: fixed
- Kind: picture
- Found by: random encounters
- Test: `EncountersTest.aBoatIsShownWhileADroneThatItLaunchedHoversOverIt`

Its first fix fitted the boat's echo, and named it. A drone that had hovered on one spot for 45 s would most likely have been heard before, so such an echo now stays a craft of its own (`Encounters.mayHaveLaunched`).
The boat is unconfirmed while the two touch. If the echo was the drone's after all, that is still live only once (`aHoveringDroneThatIsHeardLateIsLiveOnceAsItFliesOff`), but [keeps an unconfirmed twin](craft-side-by-side-are-one-or-two.md).
