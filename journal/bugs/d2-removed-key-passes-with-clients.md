# A removed node's key still passed with clients, so whoever had it and the node's address could collect tokens

- State: fixed
- Kind: access
- Found by: the project's own review of its limits
- Test: `RemovedKeyTest`

Nodes refused the key, but its certificate is good for 20 years, and clients had no list of revoked ones.

`remove` now signs the authority's own certificate again, with the same key and name, and with name constraints that exclude each removed node's subject
(`Authority.shuttingOut`). Certificates of the other nodes stay good under both the old file and the new. OpenSSL heeds the constraints. The JDK does not
heed them in a trust anchor, so the Java client checks them itself, and reads the file again at each handshake (`Trust`). Go knows no constraints on subjects, so new
certificates also have a host name of their own, which is excluded too.

**What we ruled out.** Browsers and curl read no list of revoked certificates by default, and existing authorities may not sign one. Short-lived certificates need the
authority's key on the nodes, so a removed node would have that too.

**What no fix can do.** A client that has the old file, and talks only to the holder of the key, has nothing by which to tell. It needs the new file.
