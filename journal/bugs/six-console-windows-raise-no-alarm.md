# With the console open in six windows, none raises the distress bar, and all say LIVE

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `outage.test.ts`, "six windows all raise an alarm"

A browser opens six HTTP/1.1 connections to a host, for all its windows together. Each console held one for its view, so with six every other request
waited until it timed out. A failing poll of the emergencies showed nothing.

Browsers keep connections with credentials apart from those without, as the Fetch standard asks. The view now uses the kind that the page's other
requests do not, so views can only wait for views. Nodes allow credentials from one another's pages for this; they read no cookies. And when the list of
emergencies has not been read whole for 6 s, for whatever reason, the bar and the title say so.

A seventh window moves to another node, or says that it has no picture, and still raises alarms. Only Chromium is tested. A proxy in front of a node
gets no cookies with the view. HTTP/2 would need TLS, and one stream for all windows would need them to share a token.
