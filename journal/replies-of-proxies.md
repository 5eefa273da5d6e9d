# Telling a node's reply from a proxy's

A client took any status from 300 to 499 as final. A proxy that had no route for two seconds ended a feed with its 404: 10 of 40 reports were saved.
A limit of 1 MiB on bodies ended a feed at every start. So a client must know who wrote a reply, also when the node is of 0.13.0.

| option | why not, or what it gives |
| --- | --- |
| A new header on every reply | Nodes of 0.13.0 lack it. Demanding it once it has been seen fails in a rolling upgrade behind one address. Not built. |
| Any JSON body with `error` | Gateways write those too: `{"status":404,"error":"Not Found"}`, or `{"error":"Key not authorised"}`. Not built. |
| Only 401 and 403 are final | A gateway's own sign-in gives both, and a node's 400, 409 and 410 must reach the caller. Not built. |
| **What every release sends already** | An error is a node's if `error` is its only key and it has `nosniff` and `no-store`. Chosen. |

A proxy that strips those headers makes a node's refusal look like no answer. The client then goes on trying and says why, which loses nothing.
One that imitates all three is taken for a node.

A success needs another rule, since demanding a header there would shut out a gateway that drops them all. HTML is never a node's answer under `/v1/`.
Any other is a node's unless it lacks `nosniff` and that host has sent it before. Until it has, a feed, a reader or an export also passes over a reply that it cannot parse.
Other commands begin with `/v1/whoami`, whose body is known, and repeat that for 15 s while a proxy answers it. Their own request may not be safe to repeat.

## A limit on bodies

A fixed cap of 1 MiB would fit nginx's default and no other. So a sender halves its rows for a request at each 413, and doubles them every 500 ms,
because the refusal may have been a passing one. That costs a refused request or two each second, and only while requests are that large.
Late positions, calls and names are halved too. A restore's parts cannot be cut, so its error names the proxy's limit.
