# Behind a proxy, the OGC links name the node's own address

- State: fixed
- Kind: reads
- Found by: trying a usual installation
- Test: `ContainerTest.theStatefulSetServesBehindNginxThroughARenewalAndAPodsDeath`

They took the host from `Host` alone. They now heed `X-Forwarded-Host`. A proxy that sends neither still gets the node's address, so the manual asks for one.
