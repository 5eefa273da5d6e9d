package harborwatch.storage;

import harborwatch.storage.copy.Copies;
import harborwatch.storage.disk.DiskHealth;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.gate.Reports;
import harborwatch.storage.link.Links;
import harborwatch.storage.raft.Patience;
import harborwatch.storage.raft.Succession;
import java.util.concurrent.Executor;

/** What the replicas of one node share. */
record Services(
        int self,
        Links links,
        Executor workers,
        DiskHealth disk,
        DiskRoom room,
        Patience patience,
        Succession succession,
        Reports reports,
        Copies copies,
        Retention retention,
        LogServer.Listener listener) {}
