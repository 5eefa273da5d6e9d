# Who may name an object

**The problem.** Names have no position and no sensor, so a token's list of sensors says nothing about them. At first any
sensor token could set any name, and one stolen radar token could have renamed every ship on the coast.

**Options.**

| option | why not |
| --- | --- |
| A separate right to send names, off by default | Every AIS and ADS-B feed needs it, so most tokens would get it, and feeds set up without it would lose their names. |
| Only for identities that the token has reported | A name often comes before the first position, and to another node. A thief need only send one position first. |
| **The first token to send a name holds it while it keeps sending it** | Chosen. It needs no set-up, and receivers that agree never meet a refusal. |

**The length of a hold.** Each renewal is a change that every node copies and then indexes afresh. A hold of two days,
renewed after one, costs one write a day for each name, as noting its age already did. An aircraft's callsign changes with
each flight, so it is held for an hour; a feed sends a name again after 30 minutes, which renews that.

**What remains.** A token can still name an object that nobody has named, as anyone with a transmitter can. Revoking it
frees all that it holds. A node judges by its own copy of the table, so of two tokens that send a new name within about a
second, the later wins.
