# A MAVLink connection that began in mid-frame gave nothing until 2 KB had come

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `MavlinkTest.aLiveStreamThatIsJoinedInMidFrameIsReadAtOnce`

The search for a format began only then, and what had waited was dated late. Two frames with sound checksums now suffice.
