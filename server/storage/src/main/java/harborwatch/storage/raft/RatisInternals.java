package harborwatch.storage.raft;

import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;

/** All that we reach of Ratis's private parts. It has an interface for a log, but no setting that takes one. */
final class RatisInternals {
    private static final Field STATE;
    private static final Field LOG;
    private static final Field TIMER_ONLY;
    private static final Method SET_MEMBERS;
    private static final Method UPDATE_COMMIT;
    private static final Method RESTART_TIMER;

    static {
        try {
            Class<?> server = Class.forName("org.apache.ratis.server.impl.RaftServerImpl");
            Class<?> why = Class.forName("org.apache.ratis.server.impl.FollowerState$UpdateType");
            STATE = server.getDeclaredField("state");
            LOG = STATE.getType().getDeclaredField("log");
            TIMER_ONLY = why.getDeclaredField("REQUEST_VOTE");
            SET_MEMBERS = STATE.getType().getDeclaredMethod("setRaftConf", LogEntryProto.class);
            UPDATE_COMMIT = server.getDeclaredMethod("submitUpdateCommitEvent");
            RESTART_TIMER = server.getDeclaredMethod("updateLastRpcTime", why);
            AccessibleObject.setAccessible(
                    new AccessibleObject[] {STATE, LOG, TIMER_ONLY, SET_MEMBERS, UPDATE_COMMIT, RESTART_TIMER}, true);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    private RatisInternals() {}

    /** Opens the log, and has the server use it. Before the server starts. */
    static void install(RaftServer.Division server, RaftLog log) throws IOException {
        try {
            Object state = STATE.get(server);
            Consumer<LogEntryProto> onMembers = entry -> invoke(SET_MEMBERS, state, entry);
            log.open(log.getSnapshotIndex(), onMembers);
            LOG.set(state, MemoizedSupplier.valueOf(() -> log));
        } catch (IllegalAccessException e) {
            throw changed(e);
        }
    }

    /** Tells a leader that more of its own log is on disk. */
    static void updateCommit(RaftServer.Division server) {
        invoke(UPDATE_COMMIT, server);
    }

    /** Tells a follower that its leader lives, since it does not see an {@link Extension}. Never blocks. */
    static void restartElectionTimer(RaftServer.Division server) {
        try {
            invoke(RESTART_TIMER, server, TIMER_ONLY.get(null));
        } catch (IllegalAccessException e) {
            throw changed(e);
        }
    }

    private static void invoke(Method method, Object target, Object... arguments) {
        try {
            method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Ratis failed in " + method.getName(), e);
        }
    }

    private static LinkageError changed(ReflectiveOperationException e) {
        return new LinkageError("this version of Ratis is built differently; bring RatisInternals up to date", e);
    }
}
