# A radar that starts over 4° off, above a dense harbor, can take 13 s to be aligned, and show a few ships twice for that long

- State: open
- Kind: picture
- Found by: new seeds of `misaligned-radars`
- Test: none in the suite; `harbor-watch quality --scenario misaligned-radars --seed 614005 --seeds 1` shows it

It is one seed of nine, each with five such radars. Two ships were live twice for up to 13 s; with 0.10.0 it was 40 ships, for up to 24 s.
The [search](../radar-alignment.md) had the right angle after 3, 8 and 11 s, but with too little evidence.
