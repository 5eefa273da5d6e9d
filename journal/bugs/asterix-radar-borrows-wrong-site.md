# An ASTERIX radar that sent no site took that of a quiet radar with its SAC and SIC

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `AsterixDecoderTest.norDoesItServeARadarOnAnotherHostOrWithItsOwnAntenna`

A radar may [send its site to another socket](site-on-another-socket-ignored.md), and any namesake with no plots passed for that. A second radar's plots were then placed around the first.

The site must now come from the same host, and the plots must have no service messages of their own. Otherwise they are skipped, and the message names `--site`.
Bare plots, and bare service messages with the same code from the same host, are exactly what one radar sends, and are still read so.
