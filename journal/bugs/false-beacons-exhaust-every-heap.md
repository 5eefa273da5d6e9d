# Invented beacons pass the limit of tracks without bound, until every node runs out of memory

- State: fixed
- Kind: stalls
- Found by: an independent test at the limits
- Test: `FalseBeaconsTest`

**How it showed.** Four faulty receivers each invented 500 beacons a second, within the allowance for distress. Three nodes whose limit was 117,000 tracks reached 200,000 and exited. A real casualty went unsaved for 88 s.

**The cause.** A full tracker takes all distress, and each new identity started a track that stays for 30 minutes. Only the rate was limited.

**The fix.** Distress is still always saved, and the alerts hear every call. But in a full tracker a call starts a track only within its sensor's equal share of 1,000.
Callers that are heard a second time have shares of another 1,000, so a real beacon is shown even if only the faulty receiver hears it. A craft that has a track is always marked.
The shares are counted from the tracks, including those that have cancelled, so neither a takeover nor a cancellation renews them.

**What was not chosen.** A slack over the count at which the tracker became full would start anew with each takeover, and a node short of memory has many. Ending the oldest false track would end a real call that was heard once.

**What it cannot do.** If one receiver repeats each invention, a real casualty that only it hears, and that has no track, is saved and counted in that receiver's alert, but not drawn. Nothing tells her from the others. Muting the receiver ends the flood.
