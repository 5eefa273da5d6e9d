# Sign-in, partners and the audit log

Officers pasted tokens. With a provider, two needs pull apart: its outage must not blank a watch, and a person whom it disables must be out.

## What a request carries

| option | why not, or why |
| --- | --- |
| The provider's own access token | It lasts minutes, so an outage ends every watch. Honouring an expired one would honour a revoked person's too. |
| Our token, with a short life that the page renews at the provider | 2,000 screens would change the urgent table of tokens 33 times a second, and a sleeping tab would be signed out. |
| **Our token, and one node that asks the provider** | No request waits for the provider, and revocation, open streams and cut-off nodes work as for any token. The cost is that nodes hold refresh tokens. |

Only the last was built; the others lost on paper.

OAuth has one answer, `invalid_grant`, both for a person who is disabled and for a session that has grown old. Keycloak's sessions end after ten hours, or half an hour without a refresh, so
all officers would be signed out together as it came back from an outage. Offline access has no such end, so we ask for that, and can take every no as final.

A wrong client secret looks like an outage, and would keep a disabled person in for good. So silence is borne for three days only.

The page's PKCE challenge is also its nonce. A node then keeps nothing between the two halves of a sign-in, and there are still no cookies.

Ended sessions leave no mark, unlike revoked tokens: they would push the real revocations out of the thousand that are kept.

It was tried in Chromium against Keycloak 26.7 on three nodes, with the provider frozen and the page's node killed. No other provider was tried, nor HTTPS with `ca_pem`, nor thousands of sessions.

## Partners

Filtering each reply would leak through the first endpoint that someone forgot. So a partner is refused everywhere, but where an endpoint names an access that allows it, and `Params.bbox` cuts every box to its area.
The test asks for every path in the interface's description, so a new endpoint is tried without anyone adding it.

Playback, trails, alerts and the stream of updates are refused, not cut. A trail goes on outside a box, and the stream's bytes are shared between readers.

## The audit log

Deeds could have travelled as observations, as corrections do, and been stored and archived for nothing. But every officer could then read them, and they would be in the lineage that outside checkers hold against what they sent.

They go through the controller instead. In 0.11.0 no request waited for that, so a kill could lose the deeds of that moment: an export or a new token could have no author.

Now the deed is written first, which costs a request one more commit. Refusing the request when that fails would have been simplest, but `vouch` is needed just when the controller is down, and so may an acknowledgement be.
So after 1 s the deed goes to the node's own log, and the request goes ahead; those behind it do not wait again. A kill can still lose a deed's `status`.
