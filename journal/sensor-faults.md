# Coarse sensors, rain, a knocked radar and outages

Each was found by sending plain input to a running cluster. Each first fix passed a test in one tracker, and two then failed on a cluster.

## A sensor that is 5 km off, and says so

It hid up to 73 of 100 ships that a good radar tracked. Its plots went to tracks at random, with no evidence, and its scans charged them misses.
Now a plot with an error over 60 m is only listed on a track that far sharper reports feed.

On a cluster it still hid 47. Plots that fell in a neighbouring shard, which had no ghosts from so far, made coarse tracks there. Their ghosts were
"close" to every ship, and the ships' tracks were sent over to be merged. Coarse and sharp tracks are now never rivals, and all 100 stay.

## Rain

5,000 false plots a scan over 100 ships made 800 live phantoms that stayed.

| attempt | ships live at the end | phantoms |
| --- | --- | --- |
| Raise the cap on clutter, and count every plot of a track that fails | 35 | 800 |
| Count the plots that go to no live track, by tile | 67 | 30 |
| ... with established tracks served first, and weak weights for doubtful plots | 75 to 82 | 3 to 6 |
| ... presuming the steady model | 91 to 95 | 1 |
| The same, with scans sent in sectors | 68 to 73 | 5 to 7 |
| A map of 730 m cells, and further plots of a scan weighed in | 93 to 97 | 0 to 3 |

- The old estimate counted tracks that came to nothing. In rain every track finds plots, so it read a hundredth of the truth, and that kept the phantoms alive.
- I thought that the real tracks were pulled off by false plots. A trace showed that they were young, half believed that they lay still, and the rain bore that out.
- With sectors, a track took a false plot before its own had come.
- A cell that moved lost the map, and phantoms came back: 30 to 39. One bit now goes with the sensor's model, and the first surge is then believed.
- A crowd that appears looks like rain. Acting on the first such scan cost `crowd-appears` 2.5 points, so without a history of tracked ships it takes five.

On a cluster of three nodes, two runs of the rain alone ended with 92 and 93 ships, and 2 and 4 phantoms. Two beside other traffic, before the last change, ended with 83 and 90 ships.

A true plot is worth only about 0.7 nats at this density, so a ship that is lost is not found again for a long time. That is not solved.

## A radar knocked by 0.7 degrees

Its plots miss their gates, so nothing was learnt from them. `BiasJump` tries the shifts that put some plot on some established track.

| `harbor` with 3,000 ships and a knock, four seeds | spells over 10 s |
| --- | --- |
| Testing only when plots fit badly | 22 |
| Also routinely, on 96 searches a test | 9 |
| On 512 searches, of which only those with few tracks in reach count | 0 |

Three false alarms shaped it: a shift towards where tracks lie thicker; a camera's many plots of one ship; and searches that were cut short, and so lacked the plot's
own track. The last moved one camera by 800 m again and again.

## An outage

Old tracks coasted on as live beside new ones. They are now unconfirmed until found. That alone left 6 long spells in 24 runs of 500 objects, since a
gate two minutes wide takes any stray report, and one report made the track live. A report far from the course now means that the track must be proven again: none in 24.
