package harborwatch.storage.raft;

import harborwatch.storage.link.Link;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.Int32Value;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as a majority has lost the leader, at the one follower that will win it. Ratis's own
 * timer notices after one to two timeouts and lets rivals collide; it remains for the cases that this leaves alone.
 * Nothing here bears on safety: the election itself is Ratis's.
 */
final class Takeover {
    private static final Logger log = LoggerFactory.getLogger(Takeover.class);

    private static final Duration ANSWER_WITHIN = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The ordinals are sent. */
    private enum Answer {
        NO,
        GO_AHEAD,
        LEAVE_IT_TO_ME
    }

    private final RaftMember member;
    private final int self;
    private final Patience patience;
    private final Succession succession;
    private final Links links;
    private final Executor executor;
    private final AtomicInteger appending = new AtomicInteger();
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile @Nullable Link leadersLink;
    private volatile long heardNs = System.nanoTime();
    private long lastAskedHeardNs;

    Takeover(RaftMember member, int self, Patience patience, Succession succession, Links links, Executor executor) {
        this.member = member;
        this.self = self;
        this.patience = patience;
        this.succession = succession;
        this.links = links;
        this.executor = executor;
    }

    /** While this replica's own disk keeps the leader waiting, the leader's silence means nothing. */
    void beginAppend() {
        appending.incrementAndGet();
    }

    void endAppend(Link link, boolean fromLeader) {
        if (fromLeader) {
            heardNs = System.nanoTime();
            leadersLink = link;
        }
        appending.decrementAndGet();
    }

    /** Whether the leader has been heard since the last call, or is waiting for this replica. For one thread. */
    boolean hasHeardLeader() {
        long before = lastAskedHeardNs;
        lastAskedHeardNs = heardNs;
        return leadersLink != null && (lastAskedHeardNs != before || appending.get() > 0);
    }

    /** The leader's silence means nothing while this process is paused, or an election is under way. */
    void restartTimer() {
        heardNs = System.nanoTime();
        leadersLink = null;
    }

    /** A killed process closes its links at once. A frozen or cut-off one only falls silent. */
    private boolean leaderIsLost() {
        Link link = leadersLink;
        return appending.get() == 0 && member.follows() && ((link != null && !link.isOpen()) || silenceIsLong());
    }

    private boolean silenceIsLong() {
        return System.nanoTime() - heardNs > patience.silence().toNanos();
    }

    /** Ratis's own timer knows nothing of a stretched patience, so it is held back. */
    boolean isWaitingLonger() {
        return patience.isStretched() && !silenceIsLong();
    }

    void onCallFrom(int node) {
        patience.onHeard(node);
    }

    private void giveUpOnLeader() {
        if (silenceIsLong()) {
            patience.onGivenUp(member.leader());
        }
    }

    /** Called several times a second. Never blocks. */
    void watch() {
        if (leaderIsLost() && asking.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    askAndStand();
                } catch (IOException | RuntimeException e) {
                    log.debug("no takeover group={}", member.group(), e);
                } finally {
                    asking.set(false);
                }
            });
        }
    }

    private void askAndStand() throws IOException {
        Set<Integer> voters = member.voters().getFirst();
        LogEnd end = member.entries().end();
        if (!voters.contains(self) || !member.canStandAtOnce()) {
            return;
        }
        int leader = member.leader();
        TermIndexProto body = TermIndexProto.newBuilder()
                .setTerm(end.term())
                .setIndex(end.index())
                .build();
        List<CompletableFuture<Answer>> asked = new ArrayList<>();
        for (int node : voters) {
            if (node != self && node != leader) {
                asked.add(CompletableFuture.supplyAsync(() -> ask(node, body), executor)
                        .completeOnTimeout(Answer.NO, ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS));
            }
        }
        List<Answer> answers = asked.stream().map(CompletableFuture::join).toList();
        long backers = 1 + answers.stream().filter(Answer.GO_AHEAD::equals).count();
        if (backers > voters.size() / 2 && !answers.contains(Answer.LEAVE_IT_TO_ME) && leaderIsLost()) {
            long silentMs = Duration.ofNanos(System.nanoTime() - heardNs).toMillis();
            log.info("leader lost, standing group={} leader={} silent_ms={}", member.group(), leader, silentMs);
            giveUpOnLeader();
            restartTimer();
            member.stand(leader, body);
        }
    }

    private Answer ask(int node, TermIndexProto end) {
        try {
            Request request = new Request(Request.Kind.TAKEOVER, member.group(), rank(), end);
            return Answer.values()[
                    links.call(node, request, CALL_TIMEOUT)
                            .as(Int32Value.parser())
                            .getValue()];
        } catch (IOException e) {
            return Answer.NO;
        }
    }

    Int32Value answer(long rivalsRank, TermIndexProto rivalsEnd) {
        return Int32Value.of(decide(rivalsRank, new LogEnd(rivalsEnd.getTerm(), rivalsEnd.getIndex()))
                .ordinal());
    }

    private Answer decide(long rivalsRank, LogEnd theirs) {
        if (!leaderIsLost()) {
            return Answer.NO;
        }
        LogEnd own = member.entries().end();
        if (member.canStandAtOnce() && (theirs.isBefore(own) || (theirs.equals(own) && rank() < rivalsRank))) {
            watch();
            return Answer.LEAVE_IT_TO_ME;
        }
        giveUpOnLeader();
        return member.wouldVoteFor(theirs) ? Answer.GO_AHEAD : Answer.NO;
    }

    /** The lowest goes first. Nodes that host different logs can each think itself the heir, so a draw breaks ties. */
    private long rank() {
        long place = succession
                .heirs(member.group(), member.leader(), member.voters().getFirst())
                .indexOf(self);
        int drawn = new SplittableRandom((long) member.group() << 32 | self).nextInt(Integer.MAX_VALUE);
        return (member.isFit() ? Long.MIN_VALUE : 0) + (Math.max(0, place) << Integer.SIZE) + drawn;
    }
}
