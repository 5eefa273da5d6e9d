# A packet that was sent just after a refusal could get a calm cluster's deadline

- State: fixed
- Kind: overload
- Found by: repeating the client's tests while their threads were held at random
- Test: `SenderTest.thePacketAfterARefusalHasAShortDeadlineWhereverTheTimerStood`

In overload a report is saved within 2 s or never. The `Sender`'s timer looked for refusals once, and then made requests for as long as it found rows. If it was held up in
between, it took a packet that had been sent after a refusal, and gave it 10 s. That failed 1 of 12 runs of another test. It now looks after it has taken the rows.
