# The journal

There is a file for each decision: the problem, the options with their numbers, and what failed. Entries are not rewritten, so each one's figures are those of its time.
[Performance](../docs/performance.md) has today's.

[Bugs](bugs/README.md) have an index of their own, and [cost-of-0.7.0](cost-of-0.7.0.md), [cost-of-0.8.0](cost-of-0.8.0.md) and [cost-of-0.9.0](cost-of-0.9.0.md) have what their fixes cost. [doubles-of-0.8.0](doubles-of-0.8.0.md) and [doubles-of-0.9.0](doubles-of-0.9.0.md) count the long doubles that are left. [leads](leads.md) has the suspicions that are not yet bugs.
[weaker-promises](weaker-promises.md) follows up each place where the manual promised less than the brief.

Two beliefs in the older entries were later [disproved](studies-of-0.5.0.md): that the tracker mostly waits for memory, and that a used cluster collapses.

## The job and its measurement

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [backlog-after-an-outage](backlog-after-an-outage.md) | What does a sender do with its backlog after an outage? | Sends it after live reports, and does not give it up | Yes |
| [cost-of-a-record](cost-of-a-record.md) | What does one record cost, whatever its size? | Wake-ups and writes. About a sixth was taken off | Yes; its aim was missed |
| [cost-of-a-request](cost-of-a-request.md) | What do a request and a line of JSON cost? | One pass over a line, and fewer steps for each request | Yes; its aim was missed |
| [heirs-and-the-flush](heirs-and-the-flush.md) | Why does a lost site refuse reports in a flush? | Uneven heirs, a second takeover, a growing heap and slow successors | In part |
| [ids-through-an-outage](ids-through-an-outage.md) | How does a nameless ship keep its id through an outage? | Old and new tracks are matched jointly | Yes; its aim was missed |
| [impatient-senders](impatient-senders.md) | Why are accepted reports late in a deep shortage? | Their earlier attempts had timed out, so such senders' old bodies are refused | No |
| [refusing-at-the-gate](refusing-at-the-gate.md) | How is promise 3 kept with too little CPU? | A place is held until its answer, and refusals wait for no worker. It holds down to four cores | In part |
| [main-job](main-job.md) | What is made fast? | The p99 to a client, then CPU | Yes |
| [first-version](first-version.md) | What is the baseline? | Commit ed44447 | Yes |
| [simulator](simulator.md) | How is traffic made fair and awkward? | Objects keep clear, and sensors have quirks | Yes |
| [small-worlds](small-worlds.md) | How do we stop tuning to one coast? | Seeded random worlds, judged by invariants | Yes |
| [checker](checker.md) | How is every report accounted for? | One word for each, freed after 100 s | Yes |
| [outside-audit](outside-audit.md) | Who checks the checker? | A second one, written from the documents | Yes |
| [changed-tests](changed-tests.md) | Did tests become less strict as bugs were fixed? | Fourteen had, and two of them hid bugs | Yes |
| [kafka-peer](kafka-peer.md) | What is a fair rival? | Kafka Streams with our tracker and tricks | Yes |
| [cost-of-0.11.0](cost-of-0.11.0.md) | Is it cheaper than 0.9.0? | No: 1.27 times the CPU at 400,000 a second, and 1.09 at the brief's load | Yes |
| [figures-to-0.4.0](figures-to-0.4.0.md), [figures-of-0.5.0](figures-of-0.5.0.md) | How did earlier releases do? | Their manuals' figures | As history |
| [studies-of-0.5.0](studies-of-0.5.0.md) | How far are the hardware's limits? | 5.7 µs against a floor of 0.6 | Yes |
| [tracker-lighter-paths](tracker-lighter-paths.md) | Can an ordinary plot skip most rules? | That gained 2%. Young tracks and takeovers became cheaper | In part |
| [upkeep-by-events](upkeep-by-events.md) | Can the tracker's upkeep follow events, and which rules can go? | A new coast judges less, and 11 of 287 rules were idle | In part |
| [yardstick](yardstick.md) | How is each change measured? | One command for the main job, and budgets of counted work in CI | Yes |
| [where-the-time-goes](where-the-time-goes.md) | Where does the main job's time go? | Phases, shares of the cores and CPU by stage, against the limit | Yes |
| [cost-of-0.14.0](cost-of-0.14.0.md) | What did the fixes of 0.14.0 cost? | At most about 2% | Yes |
| [figures-of-0.13.0](figures-of-0.13.0.md) | What did the manual report for 0.13.0? | Its figures, as they stood | Yes |
| [promises-of-0.14.0](promises-of-0.14.0.md) | Does 0.14.0 keep its promises? | All but the fourth, in every valid run; the fault suite passed 15 cases of 38 | Yes |
| [twelve-machines](twelve-machines.md) | Do twelve machines carry 4,000,000 a second through a power cut? | No: 750,000 with their screens, and with some long doubles | Yes |
| [second-redesigns-under-trial](second-redesigns-under-trial.md) | Do the later redesigns of 0.14.0 hold beside 0.13.0? | Yes, after three fixes | Yes |
| [late-in-a-cold-overload](late-in-a-cold-overload.md) | Why were a new national cluster's first seconds late? | Mostly the load, which started late; also resends, which got their time anew | Yes |
| [memory-of-the-tests](memory-of-the-tests.md) | Why did the tests take 100 GB? | Each node took its whole heap at once; now 55 GB | Yes |
| [cost-of-0.15.0](cost-of-0.15.0.md) | What did the fixes cost? | About a tenth of the storm's work for the CPU | Yes |

## Logs, commits and the cluster

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [one-log-per-shard](one-log-per-shard.md) | What is the transaction? | One record, and so one append | Yes |
| [log-library](log-library.md) | Which Raft library? | Apache Ratis | No: own-raft |
| [log-files](log-files.md) | Whose log files? | Ours, which closed several holes in durability | Yes, in a new format |
| [append-cost](append-cost.md) | What does an append cost? | A third less, by passing Ratis by | Partly: one-driver |
| [failover-time](failover-time.md) | How is a lost leader noticed? | By closed links and our own timer | Yes, inside own-raft |
| [vote-gate](vote-gate.md) | What if a disk forgets? | It catches up before it votes | Yes, mended in own-raft |
| [own-raft](own-raft.md) | Can Ratis's faults be mended? | No; our own core runs in the simulation too | Yes |
| [one-driver](one-driver.md) | Who gives that core threads and sockets? | Whichever thread has news; 78 threads for 197 | Yes |
| [checkpoints](checkpoints.md) | What does a checkpoint hold? | The state, but not the store | Yes |
| [reused-ids](reused-ids.md) | Is it a repeat? | A fingerprint says, for 4 bytes an id | Yes |
| [rewound-shards](rewound-shards.md) | What if a shard loses records? | Every outage is treated as if it had | Yes; failed transfers are now salvaged |
| [growing-record](growing-record.md) | How does the record grow, and a release roll? | Tagged sections, tables and one level | Yes |
| [narrow-links](narrow-links.md) | What if a link is the limit? | Append only what it confirms in time | Yes |
| [slow-nodes](slow-nodes.md) | When is a node slow? | Against its own best | Yes |
| [rare-seeds](rare-seeds.md) | What do thousands of seeds find? | Six faults were mended, and the rest are listed | Yes |
| [clocks](clocks.md) | What if clocks are wrong? | The median of live ones, and a jump can be undone | Yes |
| [controller](controller.md) | Who places replicas? | A small log of goals, off the data path | Yes |
| [links-and-gossip](links-and-gossip.md) | How do routers learn of a new worker? | The winner tells them | Yes; the links are new |
| [cell-moves](cell-moves.md) | How does a cell move without a stall? | Its ids go ahead | Yes |
| [scale-out](scale-out.md), [placement](placement.md) | Hashed cells or ranges? | Hashed, and gathered from twelve nodes up; a fifth off p99 | Yes |
| [rolling-upgrades](rolling-upgrades.md) | How is a node or a feed replaced? | Workers first, then clients; two feeds both send | Yes |
| [takeover](takeover.md) | Must a new worker read all its tracks first? | No; 2.4 s became 0.35 | Yes |
| [deadlines](deadlines.md) | What ends the doubt about an attempt? | A deadline that binds them all | Yes |
| [refusing-on-a-full-core](refusing-on-a-full-core.md) | What does it cost to refuse a flood? | A third of what it did; a full core still fails | Yes |
| [cold-nodes](cold-nodes.md) | Why were cold nodes late? | Reports waited in the client and through redirects | Yes |
| [sites](sites.md) | What changes over three sites? | Fewer questions go to every shard; the national aims are missed | Yes |
| [old-levels](old-levels.md) | Which levels does a node write? | Only 3 and 4. Older folders are raised at a stop of all nodes | Yes |
| [replies-of-proxies](replies-of-proxies.md) | How does a client tell a node's reply from a proxy's? | By its shape and headers. It ends on no other | Yes |
| [first-ais-backlog](first-ais-backlog.md) | How is a link's first AIS backlog dated? | It is held until its end tells the minute | Yes |
| [serving-without-the-controller](serving-without-the-controller.md) | What goes on without the controller? | All but changes. A lease from most nodes stands in for it | Yes |
| [joint-consensus](joint-consensus.md) | How do a log's members change? | Through two majorities at once, so no step depends on one site | Yes |
| [link-budget](link-budget.md) | What is sent when a link is too narrow? | One budget for all traffic, with the logs first | Yes |
| [formats-by-release](formats-by-release.md) | What did 0.13.0 and 0.14.0 add to the formats? | A list for each | Yes |
| [publishing-after-the-leader](publishing-after-the-leader.md) | Who may decide a commit? | Only the leader, since a follower that knew first let a version go back; it costs a trip | Yes |

## Speed outside the tracker

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [ticks-shards-and-collector](ticks-shards-and-collector.md) | Which tick, shards and collector? | 25 ms and G1 | Yes |
| [when-to-cut-a-record](when-to-cut-a-record.md) | Should a record wait for the beat? | Yes, but for every one: a p99 of 60 ms for 92, at 15% more CPU | Yes |
| [spare-shards](spare-shards.md) | Can shards follow the load? | Built, but off: opening them was too slow | Yes |
| [ingest-and-compiling](ingest-and-compiling.md) | What is left in ingest? | Little was won there, and 5 to 12% by the compiler's options | Yes |
| [site-loss](site-loss.md) | Why was a lost site late? | Waits on frozen nodes, and views that started slowly | Yes |
| [cpu-outside-the-tracker](cpu-outside-the-tracker.md) | Can latency buy CPU? | A longer tick under load saved a quarter | Partly: see the entry on the tick |
| [using-all-cores](using-all-cores.md) | How are more cores used? | More shards and a fixed heap; twice the rate | Yes |
| [cold-start](cold-start.md) | Why is a new node slow? | The compiler; so it rehearses, and inlines less | Yes |
| [kill-and-return](kill-and-return.md) | Where do the storm's worst seconds go? | A return no longer shows; a kill's 0.3 s are the reading of its tracks | Yes |
| [national-worst-seconds](national-worst-seconds.md) | Where do the national service's worst seconds go? | Zones, checkpoints and views were mended; with a site lost, the CPU is too little | Yes |
| [whole-brief](whole-brief.md) | Do three nodes of two cores suffice? | With one beat for ticks and frames | Yes |
| [bytes-path](bytes-path.md) | What do encoding and applying cost? | About half, with rows kept packed | Partly: summaries |
| [summaries](summaries.md) | Must three replicas each make trails? | No; 45% off that stage | Yes |
| [gateway](gateway.md) | How are observations taken in? | HTTP/1.1, with JSON read by a library | Partly: a quick reader came later |
| [figures-of-0.6.0](figures-of-0.6.0.md) | What do 0.6.0's changes add up to? | A third or more off p99, and the same CPU | Yes |
| [wire](wire.md) | Can requests and JSON be cheaper? | About 2% of all CPU | Yes |
| [overload-earlier](overload-earlier.md) | Where is the queue? | At the worker; close whole areas | No, and its used cluster was a mistake |
| [one-queue-one-deadline](one-queue-one-deadline.md) | How does a gateway refuse? | A queue for each sender, and one deadline | In part |
| [overload](overload.md) | What is refused, and when? | By the whole path's delay; scans before areas | Yes |
| [one-deadline](one-deadline.md) | Why did plain senders make it collapse? | Refusals came after they had given up. Now a report has one deadline | Yes |
| [what-standbys-cost](what-standbys-cost.md) | What can a standby leave out? | It reuses its arrays. Leaving out trails would save under 3% | Yes |
| [precompiled-by-default](precompiled-by-default.md) | Can the JVM's cache warm a node? | Yes, with other counts and a wait. Every build makes it | Yes |

## The picture, history and the console

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [update-stream](update-stream.md) | How do slow readers cost nothing? | A subscriber is only a cursor | Yes |
| [views](views.md) | How are 200 screens fed? | Shared tiles, at 15 bytes a track | Yes |
| [history](history.md) | How are trails stored? | In blocks of 128 neighbours a minute | Yes |
| [stored-observations](stored-observations.md) | How is every observation kept? | Encoded once, in about 13 bytes | Yes |
| [console](console.md) | How are 60,000 tracks drawn? | In a worker, and on the graphics card | Yes |
| [crossings-and-stalls](crossings-and-stalls.md) | What does playback show between reports, and of outages? | Crossings, and that the picture was frozen | Yes |
| [sensor-health](sensor-health.md) | When is a sensor silent? | By its own rhythm | Yes |
| [who-may-name](who-may-name.md) | Who may name an object? | The first token to do so | Yes |
| [feed-spool](feed-spool.md) | Who numbers a sensor's reports? | The feed, from a random start | Yes |
| [reading-real-formats](reading-real-formats.md), [checking-frames-and-clocks](checking-frames-and-clocks.md) | What does a decoder believe? | Only what the source bears out | Yes |
| [joining-a-stream](joining-a-stream.md) | How does a missing shard join a stream? | With no repeats | Yes |
| [many-shards](many-shards.md) | What stops readers at 900 shards? | Cursors and the merge, which are mended | Yes |
| [encoding-once](encoding-once.md) | Where should the picture be encoded? | Only its floors are measured | Yes |
| [nmea-output](nmea-output.md) | How do chart plotters get the picture? | From a command that speaks NMEA | Yes |
| [who-was-there](who-was-there.md) | Who was in an area? | One definition for the screen, the player, the files and passages | Yes |
| [casualties-without-an-archive](casualties-without-an-archive.md) | How is a casualty's record kept with no archive? | In every node's overflow | Yes |
| [screens-by-area](screens-by-area.md) | Must every node apply every row? | No, only where its screens are. Frames have a budget | Yes |
| [a-ports-edges](a-ports-edges.md) | How do a MAYDAY, a mask and a dead feed fit in? | As an ordinary call, as unseen tracks, and as one alert | Yes |

## Alerts

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [distress-as-an-alert](distress-as-an-alert.md) | Who decides distress? | One module, on rows of the shard's record | Yes |
| [alert-stream](alert-stream.md) | How do alerts reach every node? | By a stream that carries no tracks | Yes |
| [alerts-in-the-console](alerts-in-the-console.md) | How do all screens show one list? | They keep each alert's highest version | Yes |
| [safety-texts](safety-texts.md) | When is a text a call? | Only in the form of one; a person judges the rest | Yes |
| [sectors-and-webhooks](sectors-and-webhooks.md) | Whom does an alert call? | Each screen works that out; webhooks go by time | Yes |
| [zones](zones.md) | How does a rule raise one alert? | Its state is rows of the record | Yes |
| [sign-in](sign-in.md) | How does a watch outlast its provider? | By our own tokens, which one node checks | Yes |
| [asides](asides.md) | How are bearings and late positions kept? | As reports that no track follows | Yes |
| [archive](archive.md) | How are 30 days kept? | As objects that never change | Yes |
| [reading-the-past](reading-the-past.md) | Can the past be read faster? | Exports and small boxes can; the aims are not shown at scale | Yes |
| [zone-history](zone-history.md) | Where is a zone's history kept? | In the zone itself, which replaces two tables of every shard | Yes |
| [a-call-owns-its-casualty](a-call-owns-its-casualty.md) | Whose is a call of distress? | Its own, by a key; nearness decides nothing about an officer's | Yes |
| [two-places-for-a-casualty](two-places-for-a-casualty.md) | What if radar cannot tell which craft is the casualty? | Both have an alarm | Yes |

## The tracker

| entry | question | answer, and gain | stands? |
| --- | --- | --- | --- |
| [sensor-models](sensor-models.md) | How is a sensor learnt with no set-up? | In range and bearing about its site | Yes, and now revocably |
| [radar-alignment](radar-alignment.md) | What if a radar starts degrees off? | Its picture is turned onto the transponders | Yes |
| [transponder-record](transponder-record.md) | What if a transponder lies? | It is a record of its own, which can be disbelieved | Yes |
| [flights](flights.md) | How is a fast nameless aircraft found? | From all radars' strays together | Yes |
| [memo](memo.md) | What does a row remember? | One list of fields, written when a track's standing changes | Yes |
| [local-learning-and-size](local-learning-and-size.md) | Why were moved radars and long ships doubled? | Learning was global, and objects were points | Yes |
| [steady-reports](steady-reports.md) | Why were real objects hidden or frozen? | Rules had the last word; two invariants now have it | Yes |
| [tracker-existence](tracker-existence.md), [doubles](doubles.md) | Which tracks are real? | Scores from scans, and fitted odds of a double | Yes, under the invariants |
| [unconfirmed](unconfirmed.md) | Must doubt hide a ship? | No; a third state cut long doubles | Yes |
| [census](census.md) | How is an anchorage counted? | As a whole, from ten scans | Yes |
| [rough-sensors](rough-sensors.md), [sensor-faults](sensor-faults.md), [fast-sensors](fast-sensors.md) | What of clutter, knocks and cameras? | Map, realign and thin them | Yes |
| [encounters](encounters.md) | Can craft that meet stay two? | Yes, if they were seen apart | Yes |
| [identity](identity.md) | May a track change its name? | No; in doubt it ends | Yes |
| [late-reports](late-reports.md) | What does a late report change? | The trail, by refiltering | Yes |
| [corrections](corrections.md) | How does a correction last? | It is an observation | Yes |
| [jipda-trial](jipda-trial.md) | Would one model do? | No, it lost | Yes |
| [tracker-rules](tracker-rules.md) | Which rules pay? | 85 were switched off in turn, and eight deleted | Yes |
| [tracker-index](tracker-index.md) | How are candidates found? | By tiles | No; nor does its view on memory |
| [tracker-work](tracker-work.md) | Is work bounded? | For every input | Yes |
| [tracker-report-path](tracker-report-path.md), [tracker-upkeep](tracker-upkeep.md) | What do a report and a review cost? | About half, together | Yes, but not their view on memory |
| [tracker-births-and-reviews](tracker-births-and-reviews.md) | Can births and reviews cost less? | A little; not enough to pay for the invariants | Yes |
| [tracker-common-report](tracker-common-report.md) | Can most plots skip the filter? | Yes, by tallies; 0.88 of the time, where the aim was half | Yes |
| [one-echo-one-track](one-echo-one-track.md) | Why did false fixes double a ship? | Two tracks lived on one echo | Yes |
| [missing-scans](missing-scans.md) | Why did a crowd refill slowly? | Ships took neighbours for their echoes | Yes |
| [hull-likelihood](hull-likelihood.md) | Can one likelihood join a hull's ends? | Yes; a third of the doubles | Yes |
| [cost-of-judging](cost-of-judging.md) | What does that likelihood cost? | 22% of the tracker's time at first, and now 5% | Yes |
| [two-only-while-shown-two](two-only-while-shown-two.md) | When do two close tracks both stay live? | Only while the reports show two objects | Yes |
| [whose-signal](whose-signal.md) | Whose is a signal of distress, and what has ended? | One decision, from identity, place and time together | Yes |
| [rivals-by-pair](rivals-by-pair.md) | What if a spoofed identity is shared? | Rivals are judged by pair, across shards | Yes |
| [lone-radar-on-an-edge](lone-radar-on-an-edge.md) | Why did a takeover leave a second track? | One radar never gave enough scans to merge | Yes |
| [tracker-layers](tracker-layers.md) | Can the packages run one way? | Yes, by stage and not by topic | Yes |
| [idle-rules](idle-rules.md), [identity-ablation](identity-ablation.md) | Which rules have become idle? | Very few | Yes |
| [tracker-in-a-crowd-again](tracker-in-a-crowd-again.md), [rows-and-ghosts](rows-and-ghosts.md) | Can a report cost half? | No; tuning won back about what new rules had added | Yes |
| [tracker-in-a-crowd](tracker-in-a-crowd.md) | What does a dense harbor cost? | The profile is flat; two patches are not taken | Yes |
| [cost-of-0.12.0](cost-of-0.12.0.md) | Why is it dearer than 0.9.0? | Mostly the tracker and the collector; not mended | No |
| [cost-of-0.13.0](cost-of-0.13.0.md) | Where does the whole brief refuse, and what did the fixes cost? | Mostly in a new cluster's first seconds; mended in part | In part |
| [passing-queues](passing-queues.md) | Why does a new cluster refuse what it could publish? | A strain threw away queues that would have passed | In part |
| [shorter-manual](shorter-manual.md) | What left the manual? | Reasons and corner cases, which are kept here | Yes |
| [heights](heights.md) | How are heights compared? | They are filtered, and compared by their errors | Yes |
| [next-fix](next-fix.md) | What do a ship's fixes say that her track does not? | Where she has berthed, and which echo is hers | Yes |
| [leaving-a-stopped-shard](leaving-a-stopped-shard.md) | What becomes of a craft that leaves a stopped shard's water? | Its new track is unconfirmed until the shard is back | Yes |
| [doubles-in-floods](doubles-in-floods.md) | Why do floods make doubles? | Tracks live on leftover plots, so an overload doubts them | Yes |
| [tracker-lane](tracker-lane.md) | How is the ordinary plot made cheaper? | Flat snapshots of each moment, and one updater for all plots | Yes; its aims were missed |
| [step-budget](step-budget.md) | How does a worker limit its tracker? | By one budget of counted work for a step | Yes |
| [judging-less](judging-less.md) | Which judging can wait on a new coast? | Most trials of hulls, searches for fast objects and tests of radars | Yes |
| [doubles-of-0.14.0](doubles-of-0.14.0.md) | Which long doubles are left? | None in nine storms, and about two in each run of `real-coast` | Yes |
| [radar-masks](radar-masks.md) | What may a mask decide? | Only whether a new track is shown | Yes |
| [verdicts-that-lapse](verdicts-that-lapse.md) | Why did a guess keep two tracks apart for good? | Nothing asked for proof again; one rule now does | Yes |
| [what-a-takeover-forgets](what-a-takeover-forgets.md) | What does a tracker keep outside its rows? | A list, with why each piece is saved or safe to lose | Yes |
