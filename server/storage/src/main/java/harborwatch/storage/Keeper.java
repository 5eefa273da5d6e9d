package harborwatch.storage;

import harborwatch.raft.DivergedException;
import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Room;
import harborwatch.raft.Status;
import harborwatch.storage.copy.Exports;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.LogFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.driver.RunningLog;
import harborwatch.storage.machine.Delivery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps one replica running. It repairs the disk, starts Raft, and then writes checkpoints and cuts the
 * log. Whatever goes wrong, it stops Raft and begins again, after copying a peer's checkpoint if its own state will not
 * do. So there is one way to recover, and every start takes it.
 */
final class Keeper implements RunningLog.Owner {
    private static final Logger log = LoggerFactory.getLogger(Keeper.class);
    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration SLOW_RETRY = Duration.ofSeconds(3);
    private static final Duration FAILURES_COUNT_FOR = Duration.ofSeconds(10);
    private static final Duration CLOSE_WITHIN = Duration.ofMinutes(2);
    private static final Duration GATED_TICK = Duration.ofMillis(100);
    private static final Duration GATE_NOTICE_EVERY = Duration.ofSeconds(10);
    private static final Duration BEHIND_AFTER = Duration.ofSeconds(5);
    private static final String CHECKING = "checking its disk";
    private static final String FAILED = "it stopped after a failure, and is trying again: ";

    private final int group;
    private final Services services;
    private final ReplicaFolder folder;
    private final RunningLog.Parts parts;
    private final Delivery delivery;
    private final Exports exports;
    private final int fileBytes;

    private final Thread thread;
    private volatile boolean running = true;
    private volatile @Nullable RunningLog current;
    private volatile String whyStopped = CHECKING;
    private volatile boolean hasSetAside;
    private volatile @Nullable Throwable failure;
    private volatile long neededIndex = -1;
    private volatile String checkpointFailure = "";
    private volatile String copyFailure = "";
    private volatile long advancedNs = System.nanoTime();
    private long advancedTo = -1;
    private long caughtUpInTerm;
    private @Nullable Status stoppedForDamage;
    private long nextCutNs = System.nanoTime();
    private final CheckpointSchedule checkpoints;
    private volatile Room room = Room.AMPLE;
    private long nextNoticeNs = System.nanoTime() + GATE_NOTICE_EVERY.toNanos();

    Keeper(RunningLog.Parts parts, Services services) {
        this.parts = parts;
        this.services = services;
        group = parts.group();
        folder = parts.folder();
        delivery = parts.delivery();
        exports = new Exports(folder, delivery, this::isGateOpen);
        fileBytes = services.retention().fileBytes(services.room().totalBytes());
        checkpoints = new CheckpointSchedule(
                services.retention().checkpointEvery(), System::nanoTime, ThreadLocalRandom.current());
        thread = Thread.ofPlatform().name("log-" + group + "-keeper").daemon().unstarted(this::keep);
    }

    void start() {
        thread.start();
    }

    /** Null while Raft is not running. */
    @Nullable
    RunningLog current() {
        return current;
    }

    ReplicaStatus status() {
        RunningLog run = current;
        if (run == null) {
            return new ReplicaStatus(
                    false,
                    0,
                    0,
                    folder.checkpointEnd().index(),
                    parts.members(),
                    List.of(),
                    whyStopped,
                    true,
                    whyStopped.startsWith(FAILED));
        }
        Status raft = run.status();
        String waitingFor = raft.waitingFor();
        if (room == Room.FULL) {
            waitingFor = "its disk is full";
        } else if (!copyFailure.isEmpty()) {
            waitingFor = "it needs a peer's checkpoint, and cannot copy one: " + copyFailure;
        } else if (waitingFor.isEmpty()) {
            waitingFor = trouble(raft);
        } else if (hasSetAside && waitingFor.contains("vouch")) {
            waitingFor = "the files in damaged/ may hold what is missing, and the next start uses them if they have"
                    + " been mended; " + waitingFor;
        }
        return new ReplicaStatus(
                raft.leads(),
                raft.leader(),
                raft.term(),
                raft.commitIndex(),
                raft.voters(),
                raft.caughtUp(),
                waitingFor,
                run.hasRoom(),
                !copyFailure.isEmpty());
    }

    /** What ails a replica whose gate is open, if anything. */
    private String trouble(Status raft) {
        if (folder.store().damage() != null) {
            return "its store is damaged, and is replaced once the log has a leader";
        }
        if (!raft.rivalry().isEmpty()) {
            return raft.rivalry();
        }
        if (!room.takesLoad()) {
            return "its disk is nearly full";
        }
        if (neededIndex > raft.commitIndex()) {
            return "it is copying a peer's checkpoint";
        }
        if (raft.behind() && System.nanoTime() - advancedNs > BEHIND_AFTER.toNanos()) {
            return "it is behind, and gets no entries from node " + raft.leader();
        }
        return checkpointFailure;
    }

    /** Whether it has found out if its log is part of its leader's. */
    boolean hasCompared() {
        RunningLog run = current;
        return !running || (run != null && run.status().inStep());
    }

    private boolean isGateOpen() {
        RunningLog run = current;
        return run != null && run.status().waitingFor().isEmpty();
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
                    services.driver().onDiskTrouble();
                    whyStopped = FAILED + e.getMessage();
                    sleep(System.nanoTime() - failedNs < FAILURES_COUNT_FOR.toNanos() ? SLOW_RETRY : TICK);
                    failedNs = System.nanoTime();
                }
            }
        }
    }

    private ReplicaFolder.Contents inspect() throws IOException {
        return folder.inspect(!services.room().level().takesLoad(), fileBytes);
    }

    private void runOnce() throws IOException {
        ReplicaFolder.Contents disk = inspect();
        hasSetAside = folder.hasSetAside();
        String damage = folder.store().damage();
        List<Entry.Members> members = disk.saved().members();
        List<Integer> voters =
                members.isEmpty() ? parts.members() : members.getLast().voters().all();
        Status last = stoppedForDamage;
        stoppedForDamage = null;
        if (damage != null && (last != null || voters.equals(List.of(services.self())))) {
            log.warn("replacing the store group={} why=\"{}\"", group, damage);
            Optional<Checkpoint> copy = last == null ? Optional.empty() : fetch(last, () -> last);
            install(copy.orElseThrow(() -> new IOException(damage + "; no peer has a copy")));
        } else if (damage == null && disk.end().index() < delivery.lastIndex()) {
            // Damage has taken entries from the log that the machine still has.
            delivery.capture(folder::save);
        } else {
            Optional<Checkpoint> copy = runRaft(disk);
            if (copy.isPresent()) {
                install(copy.get());
            }
        }
    }

    private Optional<Checkpoint> runRaft(ReplicaFolder.Contents disk) throws IOException {
        failure = null;
        neededIndex = -1;
        caughtUpInTerm = 0;
        advancedNs = System.nanoTime();
        LogCutter cutter =
                new LogCutter(services.retention(), fileBytes, disk.files().times());
        checkpoints.onLogOpened();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        try (RunningLog run = new RunningLog(parts, disk, services.driver(), this)) {
            try {
                current = run;
                run.start();
                return serve(run, disk.files(), cutter);
            } finally {
                whyStopped = CHECKING;
                current = null;
                var _ = closed.orTimeout(CLOSE_WITHIN.toSeconds(), TimeUnit.SECONDS)
                        .exceptionally(this::onStuck);
            }
        } finally {
            closed.complete(null);
        }
    }

    private @Nullable Void onStuck(Throwable timeout) {
        String what = "its log has not closed in " + CLOSE_WITHIN.toSeconds() + " s";
        services.listener().onFatal(group, new IOException(what, timeout));
        return null;
    }

    /** Returns when Raft should stop, with a copy if there is one to install. */
    private Optional<Checkpoint> serve(RunningLog run, LogFiles files, LogCutter cutter) throws IOException {
        while (running) {
            Throwable failed = failure;
            if (failed instanceof DivergedException) {
                // The rest of the node may have shown what the machine holds, so only a new start is clean.
                folder.markDiverged();
                running = false;
                String why = "it holds entries that the other replicas went on without, after a vouch or a start"
                        + " from old disks. Start the node again: it will keep this copy in abandoned/, and take a peer's";
                services.onDiverged().accept(group, new IOException(why, failed));
            }
            if (failed != null) {
                throw new IOException(rootMessage(failed), failed);
            }
            Status raft = run.status();
            if (folder.store().damage() != null) {
                // The peers may need this replica's report, vote and entries before they have a copy to give.
                if (raft.inStep() || raft.voters().size() == 1 || (neededIndex >= 0 && raft.leader() != 0)) {
                    stoppedForDamage = raft;
                    run.retire().join();
                    break;
                }
                pause(GATED_TICK);
                continue;
            }
            boolean gateIsOpen = raft.waitingFor().isEmpty();
            noticeGate(raft);
            if (folder.store().isOutOfRoom()) {
                services.driver().onDiskTrouble();
                run.resign(raft.term(), "its store cannot be written");
            }
            if (!raft.behind() || raft.commitIndex() > advancedTo) {
                advancedTo = raft.commitIndex();
                advancedNs = System.nanoTime();
                copyFailure = "";
            }
            if (neededIndex > raft.commitIndex()) {
                Optional<Checkpoint> copy = fetch(raft, run::status);
                if (copy.isPresent()) {
                    return copy;
                }
                neededIndex = -1;
                sleep(TICK);
            }
            // The machine may be ahead of a reopened log, and its checkpoint would let entries be cut before Raft knew
            // them committed.
            if (delivery.lastIndex() <= run.status().commitIndex()) {
                checkpointIfDue(files);
            }
            cutIfDue(run, files, cutter);
            pause(gateIsOpen ? TICK : GATED_TICK);
        }
        return Optional.empty();
    }

    private void checkpointIfDue(LogFiles files) {
        if (delivery.lastIndex() <= folder.checkpointEnd().index()
                || !checkpoints.beginIfDue(files.bytesWritten(), services.room().spareBytes())) {
            return;
        }
        try {
            delivery.capture(checkpoint -> {
                folder.save(checkpoint);
                checkpoints.onWritten(checkpoint.state().remaining());
                services.room().onCheckpoint(group, checkpoint.state().remaining());
            });
            checkpointFailure = "";
        } catch (IOException e) {
            services.driver().onDiskTrouble();
            checkpointFailure = "its checkpoint failed, so its log is not cut: " + e.getMessage();
            log.warn("checkpoint failed, so the log is kept group={} cause=\"{}\"", group, e.toString());
        }
    }

    private void cutIfDue(RunningLog run, LogFiles files, LogCutter cutter) throws IOException {
        if (System.nanoTime() - nextCutNs >= 0) {
            nextCutNs = System.nanoTime() + TICK.toNanos();
            Room before = room;
            services.driver().measureRoom();
            room = services.room().level();
            if (room.compareTo(before) < 0) {
                log.warn("the disk is filling, so the log is cut early group={} room={}", group, room);
            }
            long expired = cutter.lastExpired(run.status().commitIndex(), files.starts(), room);
            // The checkpoint's own entry stays, so the log is never empty.
            run.entries()
                    .cut(Math.min(
                            Math.min(expired, exports.expire()),
                            folder.checkpointEnd().index() - 1));
        }
    }

    /** Tries the leader first, since its log is the one that must be pinned. */
    private Optional<Checkpoint> fetch(Status asked, Supplier<Status> now) throws IOException {
        Set<Integer> sources = new LinkedHashSet<>(List.of(asked.leader()));
        sources.addAll(asked.voters());
        sources.removeAll(Set.of(0, services.self()));
        String failed = "";
        for (int node : sources) {
            try {
                long startNs = System.nanoTime();
                long least = Math.max(neededIndex, delivery.lastIndex());
                long bytes = services.copies().fetch(node, group, least, folder.incoming(), () -> running);
                long copyMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
                Checkpoint copy = folder.verifyIncoming();
                if (!asked.trustsCopy(node, copy.end(), now.get())) {
                    throw new IOException("it may hold entries that the log has gone on without");
                }
                long checkMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis() - copyMs;
                log.info(
                        "checkpoint copied group={} from={} bytes={} copy_ms={} check_ms={}",
                        group,
                        node,
                        bytes,
                        copyMs,
                        checkMs);
                copyFailure = "";
                return Optional.of(copy);
            } catch (IOException e) {
                log.warn("checkpoint copy failed group={} from={} cause=\"{}\"", group, node, e.getMessage());
                failed = failed.isEmpty() ? "from node " + node + ", " + e.getMessage() : failed;
                DurableFiles.delete(folder.incoming());
            }
        }
        copyFailure = failed;
        return Optional.empty();
    }

    private void install(Checkpoint copy) throws IOException {
        // A new leader with a longer log may have taken this replica past the copy meanwhile.
        if (copy.end().index() < delivery.lastIndex()) {
            DurableFiles.delete(folder.incoming());
            return;
        }
        whyStopped = "installing a peer's checkpoint";
        LogEnd own = inspect().end();
        delivery.await(delivery.restore(copy, () -> {
            try {
                folder.install(copy, own);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        parts.mark().get().ifPresent(mark -> parts.mark().set(mark.raisedTo(copy.end())));
    }

    private void noticeGate(Status raft) throws IOException {
        boolean open = raft.waitingFor().isEmpty();
        if (open || System.nanoTime() - nextNoticeNs >= 0) {
            nextNoticeNs = System.nanoTime() + GATE_NOTICE_EVERY.toNanos();
            if (!open) {
                log.warn("replica is waiting group={} why=\"{}\"", group, status().gate());
            }
        }
        if (raft.inStep() && raft.term() > caughtUpInTerm) {
            folder.onCaughtUp(raft.term(), raft.voters().size() > 1);
            caughtUpInTerm = raft.term();
            hasSetAside = false;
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
    public void onAppended(int follower, long tookMs) {
        services.listener().onAppended(follower, tookMs);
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

    /** Stops Raft, without waiting. */
    void requestStop() {
        running = false;
        LockSupport.unpark(thread);
    }

    void awaitStop() throws InterruptedException {
        thread.join();
        services.room().onCheckpoint(group, 0);
    }
}
