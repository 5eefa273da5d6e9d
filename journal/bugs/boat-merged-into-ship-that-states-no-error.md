# A nameless boat was merged into a ship with no echo up to 400 m away, if her fixes stated no error

- State: fixed
- Kind: picture
- Found by: a test of the console
- Test: `NamedShipsLiveOnceTest.aBoatIsNotMergedIntoAFarShipWhoseFixesStateNoError`

Until a receiver's error has been learnt from 60 fixes, each was taken to be up to 400 m off. So an echo 333 m away passed for the ship's own. Under a radar that turned in 3 s, every new track of the boat was merged
before it was shown. Under a faster one the boat was shown, and the ship was then unconfirmed, as if her fixes had left her echo.

Such fixes now reach that far only while they miss their own track (`Sightings.reachM`). `worlds`, `skies` and `quality` gave the same figures as before.
