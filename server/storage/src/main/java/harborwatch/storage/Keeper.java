package harborwatch.storage;

import harborwatch.storage.copy.Exports;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.LogFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.gate.LocalVoteGate;
import harborwatch.storage.machine.Delivery;
import harborwatch.storage.raft.Ids;
import harborwatch.storage.raft.Leadership;
import harborwatch.storage.raft.RaftMember;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps one replica running. It repairs the disk, passes the gate, starts Ratis, and then writes
 * checkpoints and cuts the log. Whatever goes wrong, it stops Ratis and begins again, after copying a peer's checkpoint
 * if its own state will not do. So there is one way to recover, and every start takes it.
 */
final class Keeper implements RaftMember.Owner {
    private static final Logger log = LoggerFactory.getLogger(Keeper.class);
    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration SLOW_RETRY = Duration.ofSeconds(3);
    private static final Duration FAILURES_COUNT_FOR = Duration.ofSeconds(10);
    private static final Duration CLOSE_WITHIN = Duration.ofMinutes(2);
    private static final Duration GATED_TICK = Duration.ofMillis(100);
    private static final Duration GATE_NOTICE_EVERY = Duration.ofSeconds(10);

    private final int group;
    private final List<Integer> membersHint;
    private final Services services;
    private final ReplicaFolder folder;
    private final LocalVoteGate gate;
    private final Delivery delivery;
    private final Exports exports;
    private final int fileBytes;

    private final Thread thread;
    private volatile boolean running = true;
    private volatile @Nullable RaftMember member;
    private volatile @Nullable Leadership leadership;
    private volatile @Nullable Throwable failure;
    private volatile long neededIndex = -1;
    private long nextCutNs = System.nanoTime();
    private final CheckpointSchedule checkpoints;
    private volatile DiskRoom.Level room = DiskRoom.Level.AMPLE;
    private long nextNoticeNs = System.nanoTime() + GATE_NOTICE_EVERY.toNanos();

    Keeper(
            int group,
            List<Integer> membersHint,
            Services services,
            ReplicaFolder folder,
            LocalVoteGate gate,
            Delivery delivery) {
        this.group = group;
        this.membersHint = membersHint;
        this.services = services;
        this.folder = folder;
        this.gate = gate;
        this.delivery = delivery;
        exports = new Exports(folder, delivery);
        fileBytes = services.retention().fileBytes(services.room().totalBytes());
        checkpoints = new CheckpointSchedule(
                services.retention().checkpointEvery(), System::nanoTime, ThreadLocalRandom.current());
        thread = Thread.ofPlatform().name("log-" + group + "-keeper").daemon().unstarted(this::keep);
    }

    void start() {
        thread.start();
    }

    /** Null while Ratis is not running. */
    @Nullable
    RaftMember member() {
        return member;
    }

    /** The latest run's. It is there before that run can lead, which {@link #member} may not be. */
    Leadership leadership() {
        return Objects.requireNonNull(leadership, "the log has never run");
    }

    /** As last seen while Ratis ran. */
    DiskRoom.Level room() {
        return room;
    }

    Exports exports() {
        return exports;
    }

    private void keep() {
        long failedNs = System.nanoTime() - FAILURES_COUNT_FOR.toNanos();
        while (running) {
            try {
                runOnce();
            } catch (IOException | RuntimeException e) {
                if (running) {
                    log.warn("replica stopped, and will try again group={} cause=\"{}\"", group, e.toString());
                    log.debug("the failure in full", e);
                    services.disk().onTrouble();
                    gate.shut("it stopped after a failure, and is trying again: " + e.getMessage());
                    sleep(System.nanoTime() - failedNs < FAILURES_COUNT_FOR.toNanos() ? SLOW_RETRY : TICK);
                    failedNs = System.nanoTime();
                }
            }
        }
    }

    private void runOnce() throws IOException {
        ReplicaFolder.Contents disk = folder.inspect(!services.room().level().takesLoad(), fileBytes);
        List<Set<Integer>> voters = disk.members().isEmpty()
                ? List.of(Set.copyOf(membersHint))
                : Ids.voters(disk.members().getLast());
        gate.inspected(new LocalVoteGate.Holdings(disk.progress(), voters));
        String damage = folder.store().damage();
        if (damage != null) {
            log.warn("replacing the store group={} why=\"{}\"", group, damage);
            install(fetch(voters.getFirst(), 0).orElseThrow(() -> new IOException(damage + "; no peer has a copy")));
            return;
        }
        while (running) {
            Optional<Progress> target = gate.seekTarget();
            List<Set<Integer>> startsWith = disk.members().isEmpty() ? List.of(gate.voters()) : voters;
            if (target.isPresent()
                    && gate.mayRunWith(startsWith, disk.progress().end())) {
                runRaft(disk, Math.max(disk.progress().term(), target.get().term()));
                return;
            }
            Optional<Checkpoint> copy = target.isPresent() ? fetch(gate.voters(), 0) : Optional.empty();
            if (copy.isPresent()) {
                install(copy.get());
                return;
            }
            pause(GATED_TICK);
            noticeGate();
        }
    }

    private void runRaft(ReplicaFolder.Contents disk, long term) throws IOException {
        failure = null;
        neededIndex = -1;
        LogCutter cutter =
                new LogCutter(services.retention(), fileBytes, disk.files().times());
        checkpoints.onLogOpened();
        boolean yields = membersHint.getFirst() != services.self();
        RaftMember.Parts parts = new RaftMember.Parts(
                group,
                services.self(),
                yields,
                folder,
                services.disk(),
                services.room(),
                services.patience(),
                services.succession(),
                gate,
                delivery);
        Optional<Checkpoint> copy;
        CompletableFuture<Void> closed = new CompletableFuture<>();
        try (RaftMember raft =
                new RaftMember(parts, disk, term, gate.voters(), services.links(), services.workers(), this)) {
            try {
                leadership = raft.leadership();
                raft.start();
                gate.watch(raft::holdings);
                member = raft;
                copy = serve(raft, disk.files(), cutter);
            } finally {
                member = null;
                gate.shut("checking its disk");
                var _ = closed.orTimeout(CLOSE_WITHIN.toSeconds(), TimeUnit.SECONDS)
                        .exceptionally(this::onStuck);
            }
        } finally {
            closed.complete(null);
            delivery.follower();
        }
        if (copy.isPresent()) {
            install(copy.get());
        }
    }

    private @Nullable Void onStuck(Throwable timeout) {
        String what = "its log has not closed in " + CLOSE_WITHIN.toSeconds() + " s";
        services.listener().onFatal(group, new IOException(what, timeout));
        return null;
    }

    /** Returns when Ratis should stop, with a copy if there is one to install. */
    private Optional<Checkpoint> serve(RaftMember raft, LogFiles files, LogCutter cutter) throws IOException {
        long deliveredBefore = delivery.lastIndex();
        while (running) {
            Throwable failed = failure;
            if (failed != null) {
                throw new IOException(rootMessage(failed), failed);
            }
            if (!raft.isAlive()) {
                log.info("log closed itself, as it does on a removed member group={}", group);
                pause(TICK);
                break;
            }
            if (folder.store().damage() != null) {
                raft.retire().exceptionally(_ -> null).join();
                break;
            }
            gate.review();
            noticeGate();
            if (neededIndex > raft.entries().commitIndex()) {
                Optional<Checkpoint> copy = fetch(raft.voters().getFirst(), raft.leader());
                if (copy.isPresent()) {
                    return copy;
                }
                neededIndex = -1;
                sleep(TICK);
            }
            // The machine may be ahead of a reopened log, and its checkpoint would let entries be cut unreplayed.
            if (raft.entries().appliedIndex() >= deliveredBefore) {
                checkpointIfDue(files);
            }
            cutIfDue(raft, files, cutter);
            pause(gate.isOpen() ? TICK : GATED_TICK);
        }
        return Optional.empty();
    }

    private void checkpointIfDue(LogFiles files) {
        if (delivery.lastIndex() <= folder.checkpointEnd().index()
                || !checkpoints.beginIfDue(files.bytesWritten(), services.room().spareBytes())) {
            return;
        }
        try {
            Checkpoint checkpoint = delivery.capture();
            folder.save(checkpoint);
            checkpoints.onWritten(checkpoint.state().length);
        } catch (IOException e) {
            services.disk().onTrouble();
            log.warn("checkpoint failed, so the log is kept group={} cause=\"{}\"", group, e.toString());
        }
    }

    private void cutIfDue(RaftMember raft, LogFiles files, LogCutter cutter) throws IOException {
        if (System.nanoTime() - nextCutNs >= 0) {
            nextCutNs = System.nanoTime() + TICK.toNanos();
            DiskRoom.Level before = room;
            room = services.room().level();
            if (room.compareTo(before) < 0) {
                log.warn("the disk is filling, so the log is cut early group={} room={}", group, room);
            }
            long expired = cutter.lastExpired(raft.entries().commitIndex(), files.starts(), room);
            // The checkpoint's own entry stays, so the log is never empty.
            files.cut(Math.min(
                    Math.min(expired, exports.expire()), folder.checkpointEnd().index() - 1));
        }
    }

    /** Tries the leader first, since its log is the one that must be pinned. */
    private Optional<Checkpoint> fetch(Set<Integer> voters, int leader) throws IOException {
        Set<Integer> sources = new LinkedHashSet<>(List.of(leader));
        sources.addAll(voters);
        sources.removeAll(Set.of(0, services.self()));
        for (int node : sources) {
            try {
                long startNs = System.nanoTime();
                long least = Math.max(neededIndex, delivery.lastIndex());
                long bytes = services.copies().fetch(node, group, least, folder.incoming(), () -> running);
                long copyMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
                Checkpoint copy = folder.verifyIncoming();
                long checkMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis() - copyMs;
                log.info(
                        "checkpoint copied group={} from={} bytes={} copy_ms={} check_ms={}",
                        group,
                        node,
                        bytes,
                        copyMs,
                        checkMs);
                return Optional.of(copy);
            } catch (IOException e) {
                log.warn("checkpoint copy failed group={} from={} cause=\"{}\"", group, node, e.getMessage());
                DurableFiles.delete(folder.incoming());
            }
        }
        return Optional.empty();
    }

    private void install(Checkpoint copy) throws IOException {
        // A new leader with a longer log may have taken this replica past the copy meanwhile.
        if (copy.end().index() < delivery.lastIndex()) {
            DurableFiles.delete(folder.incoming());
            return;
        }
        gate.shut("installing a peer's checkpoint");
        delivery.await(delivery.restore(copy, () -> {
            try {
                folder.install(copy);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    private void noticeGate() {
        if (gate.isOpen() || System.nanoTime() - nextNoticeNs >= 0) {
            nextNoticeNs = System.nanoTime() + GATE_NOTICE_EVERY.toNanos();
            if (!gate.isOpen()) {
                log.warn("replica is waiting group={} why=\"{}\"", group, gate.waitingFor());
            }
        }
    }

    private static String rootMessage(Throwable failure) {
        return failure.getCause() == null ? String.valueOf(failure.getMessage()) : rootMessage(failure.getCause());
    }

    private void sleep(Duration time) {
        for (long endNs = System.nanoTime() + time.toNanos(); running && endNs - System.nanoTime() > 0; ) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    /** Ends early when there is something to do. */
    private void pause(Duration time) {
        if (running) {
            LockSupport.parkNanos(time.toNanos());
        }
    }

    @Override
    public void onLeader(int node, long term) {
        services.listener().onLeader(group, node, term);
    }

    @Override
    public boolean canServe() {
        return services.listener().canServe();
    }

    @Override
    public void onAppended(int follower, long tookNanos) {
        services.listener().onAppended(follower, tookNanos);
    }

    @Override
    public void onTooFarBehind(long leastIndex) {
        boolean news = neededIndex < 0;
        neededIndex = leastIndex;
        if (news) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void onFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
            LockSupport.unpark(thread);
        }
    }

    /** Stops Ratis, without waiting. */
    void requestStop() {
        running = false;
        LockSupport.unpark(thread);
    }

    void awaitStop() throws InterruptedException {
        thread.join();
    }
}
