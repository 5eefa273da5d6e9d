package harborwatch.storage;

import harborwatch.storage.copy.Copies;
import harborwatch.storage.gate.Reports;
import harborwatch.storage.raft.RaftHost;

/** What the replicas of one node share. */
record Services(
        int self, RaftHost raft, Reports reports, Copies copies, Retention retention, LogServer.Listener listener) {}
