# If a node is killed in its first starts on 0.9.0's data, `/v1/emergencies` may not list that data's casualties rightly

- State: open
- Kind: distress
- Found by: its test
- Test: `ReleasedDataTest.itAlsoFindsItsCasualties`, which fails only now and then

In one run on a full machine, the list never had exactly the two casualties. It is not known whether it had more or fewer, nor what `/v1/alerts` held; the test now shows both.
With no kills, the casualties have always been found.

The data was over an hour old. A kill may lose the knowledge that this hour was an outage, so that the silent tracks end and their alerts become `lost`. That is a guess.
