# Health learnt to ignore a sensor that kept failing

- State: fixed
- Kind: reads
- Found by: an independent check of 0.9.0
- Test: `SensorHabitsTest.norDoOutagesThatKeepComing`

Each outage doubled the sensor's usual gap, which took an hour to fade. A gap that breaks a run of steady reports now teaches nothing. A new rhythm is
learnt from the gaps after it. A cap by the gaps' geometric mean was rejected on paper: it still let a sensor of 2 s stay silent for 76 s.

A sensor that is heard at only one look between its outages cannot be told from one that sends in batches, and is learnt as such.
