package harborwatch.storage.raft;

import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ForwardingExecutorService;
import org.apache.ratis.util.MemoizedSupplier;

/** All that we reach of Ratis's private parts. It has an interface for a log, but no setting that takes one. */
final class RatisInternals {
    private static final Field STATE;
    private static final Field LOG;
    private static final Field REPLY_POOL;
    private static final Method SET_MEMBERS;
    private static final Method UPDATE_COMMIT;

    static {
        try {
            Class<?> server = Class.forName("org.apache.ratis.server.impl.RaftServerImpl");
            STATE = server.getDeclaredField("state");
            LOG = STATE.getType().getDeclaredField("log");
            REPLY_POOL = server.getDeclaredField("serverExecutor");
            SET_MEMBERS = STATE.getType().getDeclaredMethod("setRaftConf", LogEntryProto.class);
            UPDATE_COMMIT = server.getDeclaredMethod("submitUpdateCommitEvent");
            AccessibleObject.setAccessible(
                    new AccessibleObject[] {STATE, LOG, REPLY_POOL, SET_MEMBERS, UPDATE_COMMIT}, true);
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
            REPLY_POOL.set(server, inlineUnlessLeading(server, (ExecutorService) REPLY_POOL.get(server)));
        } catch (IllegalAccessException e) {
            throw changed(e);
        }
    }

    /** On a follower the pool only finishes a reply, which the link's thread waits for. A leader's tasks can block. */
    private static ExecutorService inlineUnlessLeading(RaftServer.Division server, ExecutorService pool) {
        return new ForwardingExecutorService() {
            @Override
            protected ExecutorService delegate() {
                return pool;
            }

            @Override
            public void execute(Runnable task) {
                if (server.getInfo().isLeader()) {
                    pool.execute(task);
                } else {
                    task.run();
                }
            }
        };
    }

    /** Tells a leader that more of its own log is on disk. */
    static void updateCommit(RaftServer.Division server) {
        invoke(UPDATE_COMMIT, server);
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
