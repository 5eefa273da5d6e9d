# A MAYDAY shows the words of the PAN-PAN before it

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `OfficersCallsTest.theGravestCallGivesTheWordsAndThePlaceAndTheOthersAreNoted`

The first words stayed, and "now sinking" was a note that the next pushed off the row. The gravest call now gives the words. Their rank is stored, since a call with no words may come between the two.
