# A long ship that repeats an old course is live twice, at her antenna and at her echo

- State: fixed
- Kind: picture
- Found by: an independent coast
- Test: `StaleVelocityTest.sheIsLiveOnceAndSoonOneTrack`

Her track follows the stated course, so no rule knew it for the echo's ship until several fixes had belied that course. She is now [compared with the echo by the places of her fixes](../next-fix.md).

A ship that states no speed at all while under way, and is heard once a minute, can still be live twice until her third fix.
