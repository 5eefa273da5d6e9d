# When a casualty sank, her alarm could pass to a lifeboat that radar first saw beside her, and sail away with it

- State: fixed
- Kind: distress
- Found by: an independent test of the picture
- Test: `AlarmLifeTest.theAlarmStaysAtTheWreckWhenThatLifeboatLeaves`

With the boat 60 m off for 100 s, the alarm ended over 500 m from the wreck in four runs of five. The boat [was shown](lifeboat-beside-casualty-has-no-track.md), but passed for her other end, so the one plot that was left was taken for hers.

A hull's ends lie evenly about its course, and a lifeboat's plot does not. `SplitEcho` weighs the first twelve such scans both ways, and a boat that it proves is company.
The track's own filter was tried as the measure first. It is ready for any turn, so that mended only casualties at rest. A stiffer one is now run over her trail (`SteadyCourse`).

| alarms that sailed off, of 100, before and after; plots good to 10 m | 30 m ahead | 40 m | 60 m | 90 m | 60 m abeam |
| --- | --- | --- | --- | --- | --- |
| At rest | 87; 23 | 78; 4 | 39; 0 | 0; 0 | 35; 0 |
| At 1 m/s | 97; 91 | 94; 62 | 61; 14 | 8; 1 | 70; 22 |
| At 5 m/s | 98; 99 | 100; 97 | 97; 38 | 39; 2 | 34; 18 |

Of 1,800 hulls that split for a minute, one left its alarm behind, as before. [The rest of the table](alarm-follows-close-lifeboat-under-way.md) was another bug.
