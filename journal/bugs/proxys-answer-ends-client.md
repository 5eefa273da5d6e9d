# A proxy's passing 404, or its limit on bodies, ended a feed

- State: fixed
- Kind: feeds
- Found by: a trial from outside
- Test: `ProxyTest.aSenderOutlastsIt`, `ProxyTest.requestsAreCutToItsLimitOnBodies`

Any status from 300 to 499 counted as final, whoever had written it. After a 413 the reports stayed in the spool, so each new start ended the same way.
A maintenance page with status 200 ended an export as if it were whole. [Only a node's answer is final now](../replies-of-proxies.md).
