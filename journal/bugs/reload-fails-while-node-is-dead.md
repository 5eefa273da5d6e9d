# A reload shows the browser's error page while the console's node is dead

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `ContainerTest.theStatefulSetServesBehindNginxThroughARenewalAndAPodsDeath`

A page's address names one node. The manual said that browsers must reach every node, and not that one balanced address works. It now says to use one, and `packaging/nginx.conf` gives it.
