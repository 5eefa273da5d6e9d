package harborwatch.picture.alerts;

import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.Loop;
import harborwatch.stream.commit.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives one stream what follows its place in one shard: from the node's copy if that reaches back, else from any replica. */
final class ChangeReader {
    final ShardAlerts copy;

    private final Loop loop;
    private final Set<Integer> lackIt = new HashSet<>();
    private @Nullable Stretch fetched;
    private long fetchAtMs = Long.MIN_VALUE;
    private int fruitlessAsks;
    private long progressAtAwakeMs;
    private @Nullable Barriers probe;
    private long probedAtAwakeMs;
    private long probedFor;
    private boolean goesOn;
    private boolean isFetching;

    ChangeReader(Loop loop, ShardAlerts copy) {
        this.loop = loop;
        this.copy = copy;
        progressAtAwakeMs = loop.awakeMs();
    }

    /** Its first changes may be ones that the place has passed. */
    Stretch next(LogPosition place) {
        if (fetched != null && fetched.end().index() > place.index()) {
            progressAtAwakeMs = loop.awakeMs();
            return fetched;
        }
        fetched = null;
        Journal journal = copy.journal();
        isFetching = journal == null || !journal.reachesBackTo(place);
        if (journal != null && !isFetching) {
            goesOn |= journal.end().sequence() >= place.sequence();
            progressAtAwakeMs = loop.awakeMs();
            lackIt.clear();
            return journal.after(place);
        }
        if (journal != null && loop.nowMs() >= fetchAtMs) {
            fetch(place);
        }
        return new Stretch(List.of(), place);
    }

    /** Whether the log is known to go on from where the stream began. */
    boolean goesOn() {
        return goesOn;
    }

    /** It is behind the node's copy. */
    boolean isFetching() {
        return isFetching;
    }

    /** Whether it is no use to wait for that commit: the shard has no quorum, or its log has lost it. */
    boolean neverGetsTo(long sequence) {
        if (copy.reaches(sequence) && !isStuck()) {
            return false;
        }
        if (probe == null || (probe.sequence(copy.shard) != Barriers.UNKNOWN && isProbeOld())) {
            probe = new Barriers(loop);
            probedAtAwakeMs = loop.awakeMs();
        }
        long newest = probe.sequence(copy.shard);
        // A barrier covers only what was committed before it was asked for, so the first may be too early.
        if (newest < sequence && sequence > probedFor) {
            probe = null;
            probedFor = sequence;
            return false;
        }
        return newest < sequence || (newest == Barriers.UNKNOWN && isProbeOld() && isMissing());
    }

    private boolean isProbeOld() {
        return loop.awakeMs() - probedAtAwakeMs > ShardAlerts.MISSING_AFTER_MS;
    }

    private boolean isStuck() {
        return loop.awakeMs() - progressAtAwakeMs > ShardAlerts.MISSING_AFTER_MS;
    }

    boolean isMissing() {
        return copy.isMissing() || isStuck();
    }

    /** A rebuilt replica's log is short while its peers' are not, so all are asked. */
    boolean isGone(boolean mostAreEnough) {
        List<Integer> sources = copy.sources();
        return lackIt.containsAll(sources) || (mostAreEnough && 2 * lackIt.size() > sources.size() && isMissing());
    }

    private void fetch(LogPosition place) {
        List<Integer> sources = copy.sources();
        int node = sources.get(fruitlessAsks % sources.size());
        fetchAtMs = Long.MAX_VALUE;
        loop.when(
                copy.ask(node, place, 0, fruitlessAsks),
                stretch -> {
                    if (stretch.isGone()) {
                        lackIt.add(node);
                    }
                    if (stretch.isGone() || stretch.end().equals(place)) {
                        passOver();
                        return;
                    }
                    fetched = stretch;
                    fetchAtMs = Long.MIN_VALUE;
                    progressAtAwakeMs = loop.awakeMs();
                    goesOn |= stretch.end().sequence() > place.sequence();
                    lackIt.clear();
                },
                _ -> passOver());
    }

    private void passOver() {
        fruitlessAsks++;
        fetchAtMs = loop.nowMs() + ShardAlerts.RETRY_MS;
    }
}
