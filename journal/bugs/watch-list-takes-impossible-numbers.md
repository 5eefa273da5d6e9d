# A watch list saved an IMO number with a wrong check digit, and took an MMSI that had lost its zeros for one

- State: fixed
- Kind: console
- Found by: a trial of the console
- Test: `OrderJsonTest.anImoNumberWithAWrongCheckDigitIsRefusedUnlessItIsInQuotes`, `orders.test.ts`

The cluster and the console now check the digit. A ship can state a wrong number, so one in double quotes is taken. The console also refuses seven bare digits that begin with 2, 3 or 4.
Those with 5, 6 or 7 may be an old ship's IMO number, so one such MMSI in ten still passes. It is a coast station's.
