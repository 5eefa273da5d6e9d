# The manual's check of a Kubernetes cluster through `port-forward` cannot connect

- State: fixed
- Kind: tests
- Found by: an independent test of the shipped deployments
- Test: `ContainerTest.theStatefulSetServesBehindNginxThroughARenewalAndAPodsDeath`

`kubectl port-forward` connects to `localhost` inside the pod. `init` writes the pod's name under `listen`, so the node binds only that address, and `status` finds no node.
It was seen three times of three, with a real node in a network namespace. 
The StatefulSet now gives `node --listen 0.0.0.0`. Having `init` write that, as the first test expected, would have opened every interface of ordinary machines too, and left existing Secrets as they were.
