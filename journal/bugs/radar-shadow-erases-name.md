# A dark ship came out of a radar's shadow as a new track, with no trace of her name

- State: fixed
- Kind: picture
- Found by: a review of real reports
- Test: `FormerlyTest.aDarkShipComesOutOfAShadowWithHerNameOrItsTrace`

After 32 s unseen a name carries on by place only within 30 m, since [a wrong name](name-passes-in-a-radar-shadow.md) is worse than none. That stands. But the new track now
says `formerly`, with her identity, if her course leads to it and no other lost one's does about as well. Her old track waits off the screen for 30 minutes, so that a
takeover does not forget her. It takes no plots meanwhile.

The link is made within a shard. A ship that comes out of the shadow in another has none.
