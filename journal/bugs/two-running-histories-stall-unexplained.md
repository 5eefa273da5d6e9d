# If a vouched-away node wakes while another is down, logs stay leaderless, `status` gives no reason and a vouch does nothing

- State: open
- Kind: stalls
- Found by: an independent test of the logs' fixes
- Test: none yet

Both gates are open and the histories tie. Only a shut gate explains a tie or takes a vouch. Starting the third node cures it, and nothing is lost. It came with drawn eras; 0.12.0 serves again.
