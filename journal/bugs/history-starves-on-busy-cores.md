# On nodes with no spare CPU, reads of stored observations get no answer, and a backup takes minutes

- State: fixed
- Kind: overload
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores showed it in one run

For the nine minutes between the upgrade to 0.10.0 and the end of the load, none of the archivist's reads of `/v1/observations` was complete, with 2 s allowed for each page. Two single reads, each of 0.6 s of reports,
had neither a reply nor a refusal after 15 s. At that time the shards were under 50 ms behind. The second backup wrote nothing for over three minutes, and took about four for 29 MB. Reads were answered again once the load stopped.

In a dump of one node's threads, about twenty searches waited for their shards, while the only `history-areas` thread rested in `SpareTime`. After each task it rests six times as long as the task waited for a core, up to 1 s, however
many are queued. That is the likely cause. 0.9.0 rests in the same way, but the audit asks it for no playbacks or searches before an upgrade, so this run does not compare the two.

A thread now rests for at most twenty times as long as its task ran, so light tasks no longer queue up. No judge names this.

The run was repeated once, from 0.9.0 to 0.11.0, on three cores that a build shared for a minute. In the two minutes of load after the nodes had warmed up, 100 of the archivist's reads were complete, with medians of 0.8 and 0.3 s.
In the minute of the restart only one was. The second backup wrote its 13 MB within 40 s.
