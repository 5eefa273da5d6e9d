# An earlier build of 0.9.0 opened a later build's data folder, and showed none of its names

- State: fixed
- Kind: data
- Found by: an independent test of 0.9.0
- Test: `NameWriterTest.aNameInALaterFormatIsNotTakenForNone`, and `StateFileTest`

Names had gained a format, but the folder's format had not risen, and a name in an unknown format was read as no name. The folder's format has risen with 0.10.0, so every 0.9.0 refuses it.
A name in a later format is now an error, as any other stored value is.
