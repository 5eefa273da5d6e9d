package harborwatch.storage.raft;

import harborwatch.storage.disk.LogFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults. */
final class RaftSettings {
    private RaftSettings() {}

    static RaftProperties properties(Path folder) {
        RaftProperties p = new RaftProperties();
        RaftConfigKeys.Rpc.setType(p, new LinkTransport.Type());
        RaftServerConfigKeys.setStorageDir(p, List.of(folder.toFile()));

        // Takeover replaces a lost leader sooner than this.
        RaftServerConfigKeys.Rpc.setTimeoutMin(p, ms(600));
        RaftServerConfigKeys.Rpc.setTimeoutMax(p, ms(900));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(p, ms(200));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(p, ms(600));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, ms(1000));
        RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        RaftServerConfigKeys.RetryCache.setExpiryTime(p, ms(5000));
        // Ratis counts each waiting append as at least 1 MiB.
        RaftServerConfigKeys.Write.setByteLimit(p, SizeInBytes.valueOf("512MB"));

        // A newcomer votes only when it is this few entries behind. It is silent while it installs a copy.
        RaftServerConfigKeys.setStagingCatchupGap(p, 20);
        RaftServerConfigKeys.setStagingTimeout(p, ms(15_000));
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(p, true);

        // It would record the commit index on disk, at an entry and an fsync for each commit. It is needed only without
        // the
        // gate, which does its job of barring empty voters (journal/vote-gate.md).
        Log.setLogMetadataEnabled(p, false);
        // RaftMember's lock must cover the append itself, so it may not move to another thread.
        Log.setAppendEntriesComposeEnabled(p, false);
        Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(LogFiles.MAX_ENTRY_BYTES));
        return p;
    }

    private static TimeDuration ms(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
