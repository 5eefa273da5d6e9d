# A node that was told to stop could halt with 70, if an officer had a view open

- State: fixed
- Kind: stalls
- Found by: the outside audit
- Test: `HttpSubscriberTest.thePictureMayStillSendOnceTheServerHasStopped`

It was seen once, on a starved node that got SIGTERM as it woke from a freeze. Its log had `halting thread=views`. The HTTP server's threads had ended, and the picture's thread
failed as it gave them a frame. A subscriber now counts as closed then. The race was not brought about again on a running node.
