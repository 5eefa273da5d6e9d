package harborwatch.picture.follow;

import harborwatch.model.ByteReader;
import harborwatch.stream.cluster.ClusterTime;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.ShardSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a {@link Tail} of each shard. A replica on this node fills it for free. While that is missing, silent or
 * behind, and only while somebody wants the shard, it is filled from other nodes. What a leader is sending is never asked
 * of it too, since that would halve a link that is already too narrow.
 */
public final class Feeds {
    /** An idle shard commits four times a second. An empty one slows down, until a barrier rouses it. */
    private static final long ROUSE_AFTER_MS = 300;

    private static final long ROUSE_AGAIN_MS = 1_000;
    private static final long LOCAL_SILENCE_MS = 400;
    private static final long LOCAL_LAG_MS = 1_000;
    private static final long OUTRUN_FOR_MS = 1_000;
    /** What a replica lacks beyond this is not yet on its way, and a third node's link may bring it sooner. */
    private static final long FED_LAG_MS = 2_000;
    /** A replica that is catching up has a backlog for a moment now and then. */
    private static final long FED_FOR_MS = 200;
    /** The link from a node has room if its own logs' commits come as quickly as this. */
    private static final long ROOMY_LINK_MS = 200;
    /** No commit follows this, so the answer only shows that the peer is in reach. */
    private static final long NO_NEWS_WANTED = Long.MAX_VALUE / 2;
    /** A follower learns of a commit from the append after it. */
    private static final long USUAL_LAG_COMMITS = 2;

    /** One quiet moment of the best source must not have a shard fetched from another site for good. */
    private static final long NEAREST_AGAIN_MS = 10_000;

    private static final long WANTED_FOR_MS = 1_000;
    // Each round looks at every shard, so a round for each commit would cost the square of their number.
    private static final int MANY_SHARDS = 100;
    private static final long ROUND_OF_MANY_MS = 15;

    private static final long RETRY_MS = 50;
    private static final long PROBE_EVERY_MS = 1_000;
    private static final long ALONE_LIMIT_MS = 1_200;
    /** Longer than any election. Peers that answer but commit nothing are a minority too. */
    private static final long NO_COMMIT_LIMIT_MS = 4_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final class Feed {
        final Tail tail = new Tail();
        final Informants informants;
        long localAtMs = LONG_AGO;
        long localLogTime;
        /** How old the replica's commits have lately been as they came. It fades. */
        long localAgeMs;
        /** Until then the replica here counts as behind, since a stream had to wait for it. */
        long outrunUntilMs = LONG_AGO;

        long newsAtMs = LONG_AGO;
        /** How old the newest commit was when it came. */
        long newsAgeMs;

        long wantedAtMs = LONG_AGO;
        long askAtMs = LONG_AGO;
        long rouseAtMs = LONG_AGO;
        long fedAtMs = LONG_AGO;
        long nearestAgainAtMs = LONG_AGO;
        int fruitlessAsks;
        long probeAtMs = LONG_AGO;
        int worker;
        CompletableFuture<?> rousing = CompletableFuture.allOf();

        Feed(Informants informants) {
            this.informants = informants;
        }
    }

    private final Loop loop;
    private final NewsUnderWay news;
    private final List<Feed> feeds = new ArrayList<>();
    private long commitAtAwakeMs = LONG_AGO;
    private long answerAtAwakeMs = LONG_AGO;
    private long newestLogTime;
    private volatile long latenessMs;

    public Feeds(Loop loop, NewsUnderWay news) {
        this.news = news;
        this.loop = loop;
    }

    public Loop loop() {
        return loop;
    }

    public Tail tail(int shard) {
        return feed(shard).tail;
    }

    /** The newest of any shard. */
    public long newestLogTime() {
        return newestLogTime;
    }

    /** From any thread: how old the commits are that now reach this node, in the worst shard of those that bring any. */
    public long latenessMs() {
        return latenessMs;
    }

    /** Keeps a shard's tail current for a while. */
    public void want(int shard, long nowMs) {
        feed(shard).wantedAtMs = nowMs;
    }

    public void onLocalCommit(Commit commit) {
        Feed feed = feed(commit.shard());
        feed.localAtMs = loop.nowMs();
        feed.localLogTime = commit.logTime();
        feed.localAgeMs = Math.max(ageMs(commit.logTime()), feed.localAgeMs - feed.localAgeMs / 16);
        if (feed.localAtMs < feed.outrunUntilMs
                && feed.tail.sequence() > commit.position().sequence() + USUAL_LAG_COMMITS) {
            feed.outrunUntilMs = feed.localAtMs + OUTRUN_FOR_MS;
        }
        add(commit);
    }

    /**
     * Another shard's commit waits for one that has yet to come here. If the replicas that have it failed now, a stream would
     * wait until they returned. So the tail is filled from them until the replica here has caught up.
     */
    void onOutrun(int shard) {
        Feed feed = feed(shard);
        if (isLocalCurrent(feed) && loop.context().directory().canFailAlone(shard)) {
            feed.outrunUntilMs = loop.nowMs() + OUTRUN_FOR_MS;
        }
    }

    /** Whether this node has a replica of it. */
    public boolean isHere(int shard) {
        return loop.context()
                .directory()
                .replicas(shard)
                .contains(loop.context().peers().self());
    }

    /** For how long the tail has not grown. */
    public long silenceMs(int shard) {
        return loop.nowMs() - feed(shard).newsAtMs;
    }

    /** True if a commit or a peer was heard just now. */
    public boolean isInTouch() {
        return loop.awakeMs() - Math.max(commitAtAwakeMs, answerAtAwakeMs) <= ALONE_LIMIT_MS;
    }

    /** True if a subscriber who came at that moment would be better off on another node. */
    public boolean isCutOff(long sinceAwakeMs) {
        long now = loop.awakeMs();
        return (!isInTouch() && now - sinceAwakeMs > ALONE_LIMIT_MS)
                || now - Math.max(commitAtAwakeMs, sinceAwakeMs) > NO_COMMIT_LIMIT_MS;
    }

    public void poll() {
        long now = loop.nowMs();
        long worstMs = 0;
        int wanted = 0;
        for (int shard = 0; shard < feeds.size(); shard++) {
            Feed feed = feeds.get(shard);
            worstMs = Math.max(worstMs, latenessMs(feed, now));
            if (now - feed.wantedAtMs >= WANTED_FOR_MS) {
                continue;
            }
            if (now >= feed.rouseAtMs && shard < loop.context().directory().shardCount()) {
                feed.rouseAtMs = now + ROUSE_AGAIN_MS;
                feed.rousing = feed.rousing.isDone() ? loop.context().barrier().apply(shard) : feed.rousing;
            }
            wanted++;
            followTakeover(shard, feed);
            if (now >= feed.askAtMs && !isLocalCurrent(feed)) {
                askForNews(shard, feed);
            }
        }
        latenessMs = worstMs;
        loop.restFor(wanted > MANY_SHARDS ? ROUND_OF_MANY_MS : 0);
    }

    /** A shard that is silent here is late only if its leader is still sending. */
    private static long latenessMs(Feed feed, long nowMs) {
        long silentMs = nowMs - feed.newsAtMs;
        if (silentMs < FED_LAG_MS) {
            return feed.newsAgeMs;
        }
        boolean isAwaited = feed.newsAtMs != LONG_AGO && nowMs - feed.fedAtMs < LOCAL_LAG_MS;
        return isAwaited ? feed.newsAgeMs + silentMs - FED_LAG_MS : 0;
    }

    /** It may lack the tracks outside the area. Each attempt goes to another replica. */
    public CompletableFuture<ShardSnapshot> snapshot(int shard, Area area, int attempt) {
        List<Integer> sources = sources(shard);
        return ask(sources.get(attempt % sources.size()), new Question(Question.Type.SNAPSHOT, shard, 0, area))
                .thenApply(bytes -> ShardSnapshot.read(new ByteReader(bytes)));
    }

    CompletableFuture<Page> readLog(int node, int shard, long afterIndex, boolean isNews) {
        return feed(shard)
                .informants
                .ask(node, new Question(Question.Type.LOG, shard, afterIndex), isNews)
                .thenApply(Page::decode);
    }

    /** Every other node, those first that hold no copy of the shard, since they follow its worker. */
    List<Integer> witnesses(int shard) {
        List<Integer> replicas = sources(shard);
        return loop.context().directory().nodes().stream()
                .filter(node -> node != loop.context().peers().self())
                .sorted(Comparator.comparing(replicas::contains))
                .toList();
    }

    CompletableFuture<Page> readKept(int node, int shard, long afterSequence) {
        return ask(node, new Question(Question.Type.KEPT, shard, afterSequence)).thenApply(Page::decode);
    }

    /** That of each other node that answers in time. It never fails. */
    public CompletableFuture<List<Testimony>> askAround(int shard) {
        List<CompletableFuture<Testimony>> answers = witnesses(shard).stream()
                .map(node -> ask(node, new Question(Question.Type.NEWEST, shard, 0))
                        .thenApply(bytes -> Testimony.decode(shard, bytes))
                        .exceptionally(_ -> Testimony.NONE))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
    }

    /**
     * A shard's replicas, this node's first however far behind it is. Else the readers that come back with a node would draw all
     * that they have missed from the leaders' disks and links, which have just sent it.
     */
    List<Integer> logs(int shard) {
        int self = loop.context().peers().self();
        return sources(shard).stream()
                .sorted(Comparator.comparing(
                        node -> node != self || feed(shard).informants.silent().contains(self)))
                .toList();
    }

    /** A shard's replicas, those first that are in this site, and likely to be current. Never empty. */
    List<Integer> sources(int shard) {
        Directory directory = loop.context().directory();
        int self = loop.context().peers().self();
        // What a late replica has already need not cross its link again.
        boolean isHere = isLocalCurrent(feed(shard)) || loop.context().local().isFed(shard);
        int best = isHere ? self : directory.leader(shard).node();
        // A commit can name a new shard before the directory has it.
        List<Integer> replicas = shard < directory.shardCount() ? directory.replicas(shard) : List.of();
        return replicas.isEmpty()
                ? List.of(self)
                : replicas.stream()
                        .sorted(Comparator.<Integer, Boolean>comparing(
                                        feed(shard).informants.silent()::contains)
                                .thenComparing(node -> node == self
                                        ? !isHere
                                        : !directory.siteOf(node).equals(directory.siteOf(self)))
                                .thenComparing(node -> !node.equals(best)))
                        .toList();
    }

    /** A worker that fell silent and was replaced is probably frozen. The election has shown that sooner than any timeout will. */
    private void followTakeover(int shard, Feed feed) {
        int worker = loop.context().directory().leader(shard).node();
        if (worker != feed.worker && worker != Directory.Leader.UNKNOWN.node()) {
            if (feed.worker != Directory.Leader.UNKNOWN.node() && silenceMs(shard) >= LOCAL_SILENCE_MS) {
                feed.informants.giveUpOn(feed.worker);
                feed.nearestAgainAtMs = LONG_AGO;
            }
            feed.worker = worker;
        }
    }

    private void askForNews(int shard, Feed feed) {
        var others = new ArrayList<>(sources(shard));
        others.remove(Integer.valueOf(loop.context().peers().self()));
        long now = loop.nowMs();
        feed.fedAtMs = loop.context().local().isFed(shard) ? now : feed.fedAtMs;
        boolean isFed = now >= feed.outrunUntilMs && now - feed.fedAtMs < FED_FOR_MS;
        boolean waits = isFed
                && (ageMs(feed.localLogTime) < FED_LAG_MS || others.stream().noneMatch(this::hasRoomyLink));
        if (isFed && !waits) {
            others.removeIf(node -> !hasRoomyLink(node));
        }
        if (others.isEmpty() || (waits && loop.awakeMs() - commitAtAwakeMs < LOCAL_SILENCE_MS)) {
            feed.askAtMs = now + RETRY_MS;
            return;
        }
        feed.askAtMs = Long.MAX_VALUE;
        if (now >= feed.nearestAgainAtMs) {
            feed.nearestAgainAtMs = now + NEAREST_AGAIN_MS;
            feed.fruitlessAsks = 0;
        }
        var question = new Question(Question.Type.NEWS, shard, waits ? NO_NEWS_WANTED : feed.tail.sequence());
        passOverSilent(shard, feed, others);
        int node = others.get(Math.floorMod(feed.fruitlessAsks, others.size()));
        boolean wasSilent = feed.informants.silent().contains(node);
        loop.when(
                news.after(shard, question.after(), () -> ask(node, question).thenApply(Page::decode)),
                page -> {
                    answerAtAwakeMs = loop.awakeMs();
                    page.commits(shard, page.follows()).forEach(this::add);
                    feed.askAtMs = LONG_AGO;
                    feed.fruitlessAsks += page.entries().isEmpty() || isOld(feed.tail.logTime()) ? 1 : 0;
                },
                _ -> {
                    feed.askAtMs = loop.nowMs() + RETRY_MS;
                    if (wasSilent) {
                        feed.fruitlessAsks++;
                    } else {
                        // The next best takes its place in the list. Nodes fail together, and one wait must find them
                        // all.
                        probe(shard, others.stream().filter(other -> other != node));
                    }
                });
    }

    /** Unless none would be left. They are asked on the side whether they are back, so that no reader waits to find out. */
    private void passOverSilent(int shard, Feed feed, List<Integer> nodes) {
        Set<Integer> silent = feed.informants.silent();
        if (silent.isEmpty() || silent.containsAll(nodes)) {
            return;
        }
        if (loop.nowMs() >= feed.probeAtMs) {
            feed.probeAtMs = loop.nowMs() + PROBE_EVERY_MS;
            probe(shard, nodes.stream().filter(silent::contains));
        }
        nodes.removeAll(silent);
    }

    private void probe(int shard, Stream<Integer> nodes) {
        for (int node : nodes.toList()) {
            var _ = ask(node, new Question(Question.Type.NEWS, shard, NO_NEWS_WANTED));
        }
    }

    /** As far as the logs that it leads can tell. The leader of one that lags here never has. */
    private boolean hasRoomyLink(int node) {
        return IntStream.range(0, feeds.size())
                .filter(shard -> loop.context().directory().leader(shard).node() == node)
                .mapToObj(feeds::get)
                .filter(feed -> feed.localAtMs != LONG_AGO)
                .allMatch(feed -> feed.localAgeMs < ROOMY_LINK_MS && !isOld(feed.localLogTime));
    }

    private CompletableFuture<ByteBuffer> ask(int node, Question question) {
        return feed(question.shard()).informants.ask(node, question, question.type() != Question.Type.SNAPSHOT);
    }

    private void add(Commit commit) {
        if (tail(commit.shard()).add(commit)) {
            feed(commit.shard()).newsAtMs = loop.nowMs();
            feed(commit.shard()).newsAgeMs = ageMs(commit.logTime());
            feed(commit.shard()).rouseAtMs = loop.nowMs() + ROUSE_AFTER_MS;
            commitAtAwakeMs = loop.awakeMs();
            boolean disproved = newestLogTime - loop.context().wallTimeMs().getAsLong() > ClusterTime.LONGEST_WAIT_MS;
            newestLogTime = disproved ? commit.logTime() : Math.max(newestLogTime, commit.logTime());
        }
    }

    private boolean isLocalCurrent(Feed feed) {
        long now = loop.nowMs();
        return now - feed.localAtMs < LOCAL_SILENCE_MS && now >= feed.outrunUntilMs && !isOld(feed.localLogTime);
    }

    private boolean isOld(long logTime) {
        return ageMs(logTime) > LOCAL_LAG_MS;
    }

    private long ageMs(long logTime) {
        return loop.context().wallTimeMs().getAsLong() - logTime;
    }

    private Feed feed(int shard) {
        while (feeds.size() <= shard) {
            feeds.add(new Feed(new Informants(loop.context().peers())));
        }
        return feeds.get(shard);
    }
}
