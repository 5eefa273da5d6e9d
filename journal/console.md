# Drawing 60,000 moving tracks without occupying the page

**The problem.** A whole-coast view brings up to 60,000 updates a second, and the page's own script may take 8 ms a frame.
Traccar's map, which hands GeoJSON to MapLibre, is reported to slow at 1,500 objects. The page must also notice a frozen
node within a second, and a page that is busy drawing cannot tell a silent node from its own late timers.

**What was chosen.** These were chosen by reasoning; the alternatives were not built, so they have no figures.

| question | choice | the alternative, and why not |
| --- | --- | --- |
| Where do tracks live? | In a worker, with the stream and its watchdog. The page pulls finished scenes, so a slow page gets fewer and nothing queues. | On the page's thread, in time slices: every feature would have to slice, and a long paint would look like a dead node. |
| What moves a symbol? | The vertex shader, from position, velocity and a decaying correction. A frame sets a few uniforms. | deck.gl's IconLayer with new positions each frame: 60,000 writes and an upload, 60 times a second. |
| What is a symbol? | One point sprite from an atlas drawn from the same SVG paths as the legend. | Instanced quads: four times the vertices, and watch rooms on remote desktops draw in software. The price is a cap on the size of the error ring (120 px). |
| What is a label? | A page element, at most 120, placed by the worker on a grid that symbols also occupy. | deck.gl's TextLayer: it sets one glyph after another, so it cannot shape Arabic, and a browser test cannot read it. |
| When to draw? | When the fastest symbol has moved 0.3 px. | Every frame: on the whole coast nothing visible would change in most of them. |

Vertices are 32-bit offsets from the camera's centre, taken the short way round the world. That gives centimetres at any
zoom, and the antimeridian needs no other care.

**Leaving a node.** Trying the other nodes in turn would cost a second for each frozen one, and two of five may be frozen.
The page asks three at once and keeps the first answer. The freeze warning comes at 2.4 s: later than a takeover, so that
it does not cry wolf, and early enough to be painted by 3 s. It is measured from the stalest shard's log time, not from
the last byte, because a node can send frames on time that say nothing new.

**Wrong guesses.**

- Symbol size first followed the zoom. At the coast's zoom, 60,000 symbols were a carpet, and a real receiver's 200 ships
  would have been specks. It now follows the room between neighbours, from 3 to 24 px.
- Labels without a leader line were ambiguous in the harbor, and on the whole coast they only fringed its outline. They
  now have leaders, and vanish in the densest crowds.
- Playback opened on an empty sea, because retention starts on a whole minute, before the first position. It also gave up
  at the node's first cut, at 5 minutes of 8 in the harbor. It now starts at the first position and joins the parts.
- A lost WebGL context would have left a blank chart under a sign that said LIVE. The page now stops and says so.
- The picture was first asked for when the map had started, 1.4 s after the page began on four busy cores. It is now
  asked for from the address and the window's size, before the map exists.

**An hour's memory** was measured against a stand-in server, not a cluster: 60,000 tracks, 200 of them replaced each
second. The browser's renderers and graphics process held 568 MiB after a minute, about 600 from minute 13 to 42, and 622
after 62 minutes, with a peak of 718. The drift of some 50 MiB was not traced, and a whole shift has not been run.

**Not fixed.** Panning the whole coast has frames of 15 ms at p99, and a cold page takes 2.4 s to its first picture. Neither
has been profiled.

## Figures from before 0.5.0

One run of `npm --prefix clients/web run bench -- 0.2`: 60,000 objects at 400,000 observations a second, with three nodes and
Chromium 156 on one 32-core AMD EPYC, drawing in software at 1600 by 950.

| figure | target | measured |
| --- | --- | --- |
| first whole-coast picture | 2 s | 1.7 s from asking for it; 2.4 s from opening the page with an empty cache, a miss |
| script a frame, whole coast | 8 ms | p50 0.3 ms, p99 3.5 ms |
| script a frame, harbor mouth | 8 ms | p50 1.9 ms, p99 6.2 ms |
| script a frame, panning the whole coast | 8 ms | p50 0.8 ms, p99 14.6 ms, a miss |
| another node answers, after a kill or a freeze | 2 s | 0.4 s, 1.2 s |
| warning after every node freezes | 3 s | 2.5 s |
