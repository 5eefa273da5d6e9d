# After a feed's restart, a cancelled call in its spool can be raised again with a doubt

- State: open
- Kind: distress
- Found by: a reading of the feeds
- Test: none yet

A spooled batch has no time of arrival, so `Forwarder.resendRecovered` counts its age from the restart. It has not been
reproduced.
