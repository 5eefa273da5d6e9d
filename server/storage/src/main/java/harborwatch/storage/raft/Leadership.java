package harborwatch.storage.raft;

import harborwatch.storage.disk.DiskHealth;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.BoolValue;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica does while it leads: append, change the members, and give up when another would do better. */
public final class Leadership {
    private static final Logger log = LoggerFactory.getLogger(Leadership.class);
    private static final Duration FITNESS_PATIENCE = Duration.ofMillis(300);

    // A leader that has committed nothing serves no one, so waiting costs nothing, and a starved one needs the time.
    private static final long FIRST_COMMIT_MS = 10_000;
    private static final long FOLLOWER_SILENT_MS = 500;
    private static final long TRANSFER_TIMEOUT_MS = 500;
    private static final long SEEK_SUCCESSOR_EVERY_MS = 300;
    private static final long CAUGHT_UP_ENTRIES = 8;
    private static final int MAX_UNCOMMITTED = 512;

    private record Partners(RaftConfiguration members, Set<RaftPeerId> nodes) {
        static Partners of(RaftPeerId self, RaftConfiguration members) {
            Set<RaftPeerId> others = new HashSet<>();
            members.getCurrentPeers().forEach(peer -> others.add(peer.getId()));
            boolean oneIsEnough = others.remove(self)
                    && others.size() <= 2
                    && members.getPreviousPeers().isEmpty();
            return new Partners(members, oneIsEnough ? others : Set.of());
        }
    }

    private final int group;
    private final RaftServer.Division division;
    private final FileLog entries;
    private final Delivery delivery;
    private final DiskHealth disk;
    private final DiskRoom room;
    private final Patience patience;
    private final Links links;
    private final Executor executor;
    private final ClientId client = ClientId.randomId();
    private final Map<RaftPeerId, Sender> senders = new ConcurrentHashMap<>();
    private final AtomicLong resignedTerm = new AtomicLong();
    private final AtomicInteger changesUnderWay = new AtomicInteger();
    private volatile boolean hasRoom = true;
    private volatile @Nullable Partners partners;
    private long appended;

    // On the watching thread.
    private long watchedTerm;
    private long leadingSinceMs;
    private long awaitedFlush = -1;
    private long awaitedSinceMs;
    private long soughtSuccessorAtMs = Long.MIN_VALUE / 2;

    Leadership(RaftMember.Parts parts, RaftServer.Division division, FileLog entries, Links links, Executor executor) {
        group = parts.group();
        delivery = parts.delivery();
        disk = parts.disk();
        room = parts.room();
        patience = parts.patience();
        this.division = division;
        this.entries = entries;
        this.links = links;
        this.executor = executor;
    }

    void track(Sender sender) {
        senders.put(sender.getFollowerId(), sender);
    }

    void forget(Sender sender) {
        senders.remove(sender.getFollowerId(), sender);
    }

    /** The last entry that no follower still needs from this replica. */
    long storedByAll() {
        long index = Long.MAX_VALUE;
        for (Sender sender : senders.values()) {
            index = Math.min(index, sender.getFollower().getMatchIndex());
        }
        return index;
    }

    /** Whether this disk, and enough others for a majority, can take more than the log's upkeep. */
    public boolean hasRoom() {
        return hasRoom;
    }

    public boolean leads(long term) {
        return term > resignedTerm.get()
                && division.getInfo().isLeader()
                && division.getInfo().getCurrentTerm() == term;
    }

    /** May block. Calls must come one at a time. */
    public void append(long term, ByteBuffer entry) {
        try {
            addToLog(term, UnsafeByteOperations.unsafeWrap(entry));
        } catch (IllegalStateException e) {
            resign(term, "an append failed: " + e.getMessage());
        }
        if (writesFirst()) {
            entries.flush();
        } else {
            entries.flushSoon();
            senders.values().forEach(Sender::notifyLogAppender);
        }
    }

    /** Ratis holds the division's monitor whenever it changes its role or its term, or adds an entry of its own. */
    private void addToLog(long term, ByteString bytes) {
        int pieces = Math.max(1, Math.ceilDiv(bytes.size(), Pieces.BYTES));
        appended++;
        synchronized (division) {
            if (!leads(term)) {
                return;
            }
            if (entries.nextIndex() - entries.commitIndex() > MAX_UNCOMMITTED) {
                throw new IllegalStateException("too many entries await their commit");
            }
            for (int piece = 0; piece < pieces; piece++) {
                int from = piece * Pieces.BYTES;
                entries.add(Pieces.entry(
                        term,
                        entries.nextIndex(),
                        Pieces.callId(appended, piece, pieces),
                        bytes.substring(from, Math.min(from + Pieces.BYTES, bytes.size()))));
            }
        }
    }

    /** The followers of which any one makes a majority with this replica, for all entries so far. */
    private Set<RaftPeerId> partners() {
        RaftConfiguration members = division.getRaftConf();
        Partners known = partners;
        if (known == null || !known.members.equals(members)) {
            known = Partners.of(division.getId(), members);
            partners = known;
        }
        return members.getLogEntryIndex() <= entries.commitIndex() ? known.nodes : Set.of();
    }

    /**
     * Whether this entry is committed as soon as that follower has stored it. Never so for a membership entry, whose
     * commit Ratis must make, since it goes on from there.
     */
    boolean lacksOnly(RaftPeerId follower, LogEntryProto entry) {
        return entry.hasStateMachineLogEntry()
                && entries.isDurable(new LogEnd(entry.getTerm(), entry.getIndex()))
                && partners().contains(follower)
                // Last, since only a leader's view of the members counts, and only for an entry of its own term.
                && leads(entry.getTerm());
    }

    /** Sending only what is on disk adds this disk's time to a commit, and saves the message that announces it. */
    boolean writesFirst() {
        return entries.isQuick() && !partners().isEmpty();
    }

    /** A follower that was sent the entries before they were on this disk has yet to hear of it. */
    void onCommitted() {
        senders.values().forEach(Sender::notifyLogAppender);
    }

    void onDurable() {
        if (division.getInfo().isLeader()) {
            boolean mayCommit = partners().isEmpty();
            for (Sender sender : senders.values()) {
                sender.notifyLogAppender();
                mayCommit |= sender.getFollower().getMatchIndex() > entries.commitIndex();
            }
            if (mayCommit) {
                RatisInternals.updateCommit(division);
            }
        }
    }

    /** Never blocks. */
    public void resign(long term, String why) {
        var _ = handOver(term, this::bestSuccessor, why);
    }

    /** Completes when this replica no longer leads, or has failed to stop. */
    CompletableFuture<Void> handOver(String why) {
        return handOver(division.getInfo().getCurrentTerm(), this::bestSuccessor, why);
    }

    /** Asks the successor first, since the term cannot be taken up again if it refuses. */
    public CompletableFuture<Void> transferTo(int node) {
        long term = division.getInfo().getCurrentTerm();
        return onWorker(() -> caughtUp().contains(node) && isFit(Ids.peer(node))
                ? handOverUnlessChanging(term, Ids.peer(node))
                : CompletableFuture.failedFuture(
                        new IOException("node " + node + " is not a caught-up follower with a good disk")));
    }

    /** Ratis refuses a handover while the members change. The log would be left with no leader, and the change undone. */
    private synchronized CompletableFuture<Void> handOverUnlessChanging(long term, RaftPeerId successor) {
        RaftConfiguration members = division.getRaftConf();
        boolean changing = changesUnderWay.get() > 0
                || !members.getPreviousPeers().isEmpty()
                || members.getLogEntryIndex() > entries.commitIndex();
        return changing
                ? CompletableFuture.failedFuture(new IOException("the members of log " + group + " are changing"))
                : handOver(term, () -> Optional.of(successor), "it was asked to");
    }

    private CompletableFuture<Void> handOver(long term, Supplier<Optional<RaftPeerId>> choice, String why) {
        if (!leads(term) || resignedTerm.getAndAccumulate(term, Math::max) >= term) {
            return CompletableFuture.completedFuture(null);
        }
        delivery.follower();
        return onWorker(() -> {
            RaftPeerId successor = choice.get().orElse(null);
            log.info("resigning group={} term={} successor={} why=\"{}\"", group, term, successor, why);
            return transfer(term, successor)
                    .exceptionallyCompose(
                            failure -> transfer(term, null).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
        });
    }

    /** With no successor, this steps down. */
    private CompletableFuture<Void> transfer(long term, @Nullable RaftPeerId successor) {
        TransferLeadershipRequest request = new TransferLeadershipRequest(
                client, division.getId(), Ids.group(group), 0, successor, TRANSFER_TIMEOUT_MS);
        return onWorker(
                () -> division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term
                        ? call(() -> CompletableFuture.completedFuture(
                                division.getRaftServer().transferLeadership(request)))
                        : CompletableFuture.completedFuture(null));
    }

    /**
     * Adds the newcomers and then removes the others, one at a time. A new leader of Ratis's leaves a joint membership
     * without committing it, which is safe only if every old majority meets every new one.
     */
    public synchronized CompletableFuture<Void> setMembers(List<Integer> nodes) {
        if (!leads(division.getInfo().getCurrentTerm())) {
            return CompletableFuture.failedFuture(new IOException("log " + group + " is not led from here"));
        }
        Set<Integer> next = new HashSet<>(Ids.nodes(division.getRaftConf().getCurrentPeers()));
        if (!next.containsAll(nodes)) {
            next.add(nodes.stream()
                    .filter(node -> !next.contains(node))
                    .findFirst()
                    .orElseThrow());
        } else if (next.size() > nodes.size()) {
            if (!allHaveTheMembers(nodes)) {
                return CompletableFuture.failedFuture(
                        new IOException("a member of log " + group + " has yet to store the last change"));
            }
            // This replica goes last, since it stops leading then.
            int self = Ids.node(division.getId());
            next.remove(next.stream()
                    .filter(node -> !nodes.contains(node))
                    .min(Comparator.comparing(node -> node == self))
                    .orElseThrow());
        }
        SetConfigurationRequest request =
                new SetConfigurationRequest(client, division.getId(), Ids.group(group), 0, Ids.peers(next));
        changesUnderWay.incrementAndGet();
        return onWorker(() -> call(() -> CompletableFuture.completedFuture(
                        division.getRaftServer().setConfiguration(request))))
                .whenComplete((_, _) -> changesUnderWay.decrementAndGet())
                .thenCompose(_ ->
                        next.equals(Set.copyOf(nodes)) ? CompletableFuture.completedFuture(null) : setMembers(nodes));
    }

    /** Ratis gives no vote to a candidate that the voter has not heard of, so those that stay must know each other. */
    private boolean allHaveTheMembers(List<Integer> nodes) {
        long changedAt = division.getRaftConf().getLogEntryIndex();
        return nodes.stream()
                .map(node -> senders.get(Ids.peer(node)))
                .allMatch(sender -> sender == null || sender.getFollower().getMatchIndex() >= changedAt);
    }

    /** Ratis's own asynchronous forms use a pool that it waits for, holding its lock, when it closes itself. */
    private CompletableFuture<Void> onWorker(Supplier<CompletableFuture<Void>> blocking) {
        return CompletableFuture.completedFuture(null).thenComposeAsync(_ -> blocking.get(), executor);
    }

    public List<Integer> caughtUp() {
        long committed = entries.commitIndex();
        return answering(FOLLOWER_SILENT_MS).stream()
                .filter(follower -> follower.getMatchIndex() >= Math.max(0, committed - CAUGHT_UP_ENTRIES))
                .map(follower -> Ids.node(follower.getId()))
                .sorted()
                .toList();
    }

    private Optional<RaftPeerId> bestSuccessor() {
        List<RaftPeerId> furthestFirst = answering(FOLLOWER_SILENT_MS).stream()
                .map(follower -> Map.entry(follower.getId(), follower.getMatchIndex()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
        return furthestFirst.stream()
                .filter(this::isFit)
                .findFirst()
                .or(() -> furthestFirst.stream().findFirst());
    }

    private boolean isFit(RaftPeerId peer) {
        try {
            Request question = new Request(Request.Kind.FITNESS, group, 0, List.of());
            return links.call(Ids.node(peer), question, FITNESS_PATIENCE)
                    .as(BoolValue.parser())
                    .getValue();
        } catch (IOException e) {
            return false;
        }
    }

    private List<FollowerInfo> answering(long withinMs) {
        if (!division.getInfo().isLeader()) {
            return List.of();
        }
        return division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> senders.get(peer.getId()))
                .filter(Objects::nonNull)
                .map(Sender::getFollower)
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < withinMs)
                .toList();
    }

    /** Called several times a second, on one thread. It takes no lock that a stalled disk can hold. */
    void watch(boolean canServe) {
        long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        long term = division.getInfo().getCurrentTerm();
        if (!leads(term)) {
            return;
        }
        if (term != watchedTerm) {
            watchedTerm = term;
            leadingSinceMs = nowMs;
            awaitedFlush = -1;
        }
        if (!entries.isQuick()) {
            senders.values().forEach(Sender::notifyLogAppender);
        }
        int majority = division.getRaftConf().getCurrentPeers().size() / 2 + 1;
        long silentMs = 2 * patience.silence().toMillis();
        List<FollowerInfo> answering = answering(silentMs);
        long othersWithRoom = answering.stream()
                .map(follower -> senders.get(follower.getId()))
                .filter(sender -> sender != null && sender.room().takesLoad())
                .count();
        boolean ownRoom = room.level().takesLoad();
        hasRoom = ownRoom && answering.size() - othersWithRoom <= Math.max(0, answering.size() + 1 - majority);
        // Ratis checks this only while it has nothing else to do.
        long graceMs = division.getInfo().isLeaderReady() ? silentMs : FIRST_COMMIT_MS;
        if (answering.size() + 1 < majority && nowMs - leadingSinceMs > graceMs) {
            var _ = handOver(term, Optional::empty, "a majority does not answer");
        } else if (diskStalled(answering, majority, nowMs)) {
            disk.onTrouble();
            resign(term, "its disk has stalled");
        } else if (!ownRoom && othersWithRoom >= majority && nowMs - leadingSinceMs > silentMs) {
            resign(term, "its disk is nearly full");
        } else if (!canServe && nowMs - soughtSuccessorAtMs >= SEEK_SUCCESSOR_EVERY_MS) {
            soughtSuccessorAtMs = nowMs;
            executor.execute(() -> yieldToAFitFollower(term));
        }
    }

    /** If none is fit, stepping down would gain nothing. */
    private void yieldToAFitFollower(long term) {
        var followersInTurn = new ArrayList<>(caughtUp());
        // So that a node's logs spread over the others.
        Collections.rotate(followersInTurn, group);
        followersInTurn.stream().map(Ids::peer).filter(this::isFit).findFirst().ifPresent(successor -> {
            var _ = handOver(term, () -> Optional.of(successor), "its node cannot serve");
        });
    }

    /** Timed from when a majority without this replica has an entry: if all disks are slow, no one would do better. */
    private boolean diskStalled(List<FollowerInfo> answering, int majority, long nowMs) {
        if (entries.durableIndex() < awaitedFlush) {
            return nowMs - awaitedSinceMs >= DiskHealth.STALL.toMillis();
        }
        awaitedSinceMs = nowMs;
        awaitedFlush = answering.stream()
                .map(FollowerInfo::getMatchIndex)
                .sorted(Comparator.reverseOrder())
                .skip(majority - 1)
                .findFirst()
                .orElse(-1L);
        return false;
    }

    private interface Call {
        CompletableFuture<RaftClientReply> start() throws IOException;
    }

    private static CompletableFuture<Void> call(Call call) {
        try {
            return call.start()
                    .thenCompose(reply -> reply.isSuccess()
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(reply.getException()));
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
