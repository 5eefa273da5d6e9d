# A silent casualty under way sailed on without her alarm once the echo of a boat beside her ceased

- State: fixed
- Kind: distress
- Found by: variants of a test
- Test: `AlarmLifeTest.theAlarmSailsOnWithACasualtyThatHasHoistedItsLifeboat`

With [company](alarm-goes-on-with-close-companion.md), the one plot that was left went to the boat, even if it lay 100 m from that and on the casualty's own course.
It is now hers once two or more such plots favour her place over the boat's station by 400 to 1 (`Company.isSeenAlone`). A boat that can be at her place within 30 s has no station. Without that rule, one that ran over a wreck took the alarm along.

| alarms left behind at 5 m/s, of 100; plots good to 10 m | 40 m ahead | 60 m | 90 m | 120 m | 60 m abeam |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 3 | 61 | 99 | 66 |
| Now | 5 | 7 | 0 | 0 | 0 |

The first two columns were [another bug](alarm-follows-close-lifeboat-under-way.md).
