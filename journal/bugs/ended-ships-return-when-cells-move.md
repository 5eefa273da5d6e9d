# Ships that a supervisor had ended came back as unconfirmed tracks when cells moved

- State: fixed
- Kind: picture
- Found by: an independent check of clients' records
- Test: `RemovedShipOnAnEdgeTest.itStaysOffTheScreenWhileCellsMove`

Of 99 ended ships on the edges of cells, up to 26 returned, some for minutes. A fix that falls on a shard with no ghost of the suppressed track starts a stray track there. Four things let that be shown:

- A cell comes without the ghosts around it, and only a takeover waited for those. Now, for 1.8 s after cells move, a new or adopted track near an edge is not put on the screen for the first time.
- A shard that was asked for a namesake answered at once only with a live one. It now answers with a suppressed one too.
- The stray was merged only into a live namesake, so it lasted for minutes. It now joins the suppressed one, if it lies where that one's fixes lead.
- Only a ghost kept it off the screen, so it showed once both were in one shard. Any suppressed track now does.

The last three alone, which were the first guess, left three in four of the test's runs wrong: a lone fix is shown as unconfirmed at its first review, before any answer can have come.

The cost is that short wait, and one search of the index for each track that is first shown as unconfirmed.

From seed 913001, the scores are those of 0.12.0: 27 of 500 `worlds` broken; 98.33% live in 20 `skies`; and in ten runs of `real-coast` with 2,000 objects, 99.52% live and no long double.
