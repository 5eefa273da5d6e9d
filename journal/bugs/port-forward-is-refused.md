# The manual's check of a Kubernetes cluster through `port-forward` cannot connect

- State: open
- Kind: tests
- Found by: an independent test of the shipped deployments
- Test: `ContainerTest.aPodListensOnItsLoopbackAddressToo`

`kubectl port-forward` connects to `localhost` inside the pod. `init` writes the pod's name under `listen`, so the node binds only that address, and `status` finds no node.
It was seen three times of three, with a real node in a network namespace. No fix has been tried.
