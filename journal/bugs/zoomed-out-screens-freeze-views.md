# Screens that zoomed out got their picture late or never, and froze their node's other screens

- State: fixed
- Kind: stalls
- Found by: an independent test of the limits
- Test: `AreaTest.aTallBoxCostsNoMoreThanALowOne`

On two cores, 200 screens of 100 by 130 degrees of empty sea took up to 19 s to open. If they panned every 2 s, none of 4,947 pans got a picture, and a screen on the port fell to half a frame a second.

**The causes.** An `Area` had a range for each row of 0.1 degrees, so a thousand for such a box. Each poll compared them several times for each shard and each waiting view, on the thread that makes the frames.
The mirror also kept every distinct box for 30 s, and joined them all again each second.

**The fix.** Like rows now form one band (`Squares`), so a box is one band whatever its size. The bytes between nodes are the same. The mirror keeps one union for each second (`WantedAreas`), and remembers its answers to waiting views.
A plain list of rectangles was not tried: it grows with each pan, and does not say cheaply whether several together cover a box.

On the same two cores, the crowd now opens in 0.3 s. All 4,996 pans got a picture, and the port's screen kept 8.9 frames a second.
