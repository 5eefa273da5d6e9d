package harborwatch.stream.gateway;

import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Recall;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Finding.Holding;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Query.Mode;
import harborwatch.model.alert.Recalled;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Sighting.Match;
import harborwatch.model.alert.Signal;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.shard.ShardConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one command. Alerts move with their tracks, so unless one is still where it was raised, it asks every shard. What is on its way between two may be missed by
 * both, so "none has it" is believed only when all have said so twice.
 *
 * <p>A shard that is down must not hold up a call. After a takeover's time the call goes to another, and if the silent shard had an
 * alert for it, the two are merged later. If it has a namesake, it is told of the call by letter. A cancellation waits for it,
 * since it may be that namesake's.
 */
final class CommandDispatch {
    private static final long DEADLINE_MS = 4_500;
    private static final long TAKEOVER_MS = 2_500;

    /** The wait for the other shards, once one has found the craft. */
    private static final long STRAGGLERS_MS = 300;

    private static final long RETRY_MS = 50;
    private static final int HOME_OF_SENSORS = 0;

    private final Enquiries enquiries;
    private final Directory directory;
    private final CompletableFuture<AlertOutcome> result = new CompletableFuture<>();
    private final CompletableFuture<Void> impatient;

    private CommandDispatch(Enquiries enquiries, Directory directory) {
        this.enquiries = enquiries;
        this.directory = directory;
        impatient = after(TAKEOVER_MS);
    }

    static CompletableFuture<AlertOutcome> run(AlertCommand command, Enquiries enquiries, Directory directory) {
        var dispatch = new CommandDispatch(enquiries, directory);
        CompletableFuture<AlertOutcome> result = dispatch.result;
        var _ = dispatch.after(DEADLINE_MS)
                .thenRun(() -> result.completeExceptionally(
                        new UnavailableException("a shard that may have this alert gave no answer in time")));
        CompletableFuture<AlertOutcome> outcome = switch (command) {
            case Hear hear -> dispatch.publish(hear);
            case Act act -> dispatch.act(act);
            case Restore restore -> dispatch.restore(restore);
            case AlertCommand.Heed _, AlertCommand.Remember _ -> dispatch.everywhere(command);
            case Recall recall -> dispatch.recall(recall);
            case DeadSensors _, AlertCommand.ArchiveTrouble _ -> dispatch.at(HOME_OF_SENSORS, command);
        };
        var _ = outcome.whenComplete((done, failure) -> {
            var _ = failure == null ? result.complete(done) : result.completeExceptionally(failure);
        });
        return result;
    }

    private CompletableFuture<AlertOutcome> act(Act act) {
        return atGiverOrWherever(act).thenCompose(outcome -> {
            Alert merged = outcome.alert();
            return merged != null && merged.into() != 0 && outcome.result() == Result.DONE
                    ? actOnSurvivor(act, merged)
                    : done(outcome);
        });
    }

    private CompletableFuture<AlertOutcome> atGiverOrWherever(Act act) {
        return ask(giverOf(act.alert()), new Query(act, Mode.IF_HERE))
                .thenApply(finding -> outcomesOf(List.of(finding)))
                .applyToEither(after(STRAGGLERS_MS).thenApply(_ -> List.of()), outcomes -> outcomes)
                .thenCompose(outcomes -> outcomes.isEmpty() ? wherever(act, false) : done(outcomes.getFirst()));
    }

    private int giverOf(long alert) {
        return (int) (alert & ((1 << ShardConfig.SHARD_BITS) - 1)) % shards();
    }

    /** No close holds for the survivor, and an acknowledgement only if that is the emergency which its officer saw. */
    private CompletableFuture<AlertOutcome> actOnSurvivor(Act act, Alert merged) {
        if (act.action() == Action.CLOSE) {
            return done(new AlertOutcome(Result.MERGED, merged));
        }
        return act(new Act(Action.NOTE, merged.into(), 0, act.by(), null)).thenCompose(read -> {
            Alert survivor = read.alert();
            if (survivor == null || read.result() != Result.DONE) {
                return done(new AlertOutcome(Result.MERGED, merged));
            }
            Act note = noteFor(survivor, act, merged);
            if (act.action() == Action.NOTE) {
                return act(note);
            }
            if (survivor.emergency() != merged.emergency()
                    || survivor.priority().compareTo(merged.priority()) > 0) {
                return done(new AlertOutcome(Result.ESCALATED, survivor));
            }
            return act(new Act(
                            act.action(),
                            merged.into(),
                            survivor.version(),
                            act.by(),
                            null,
                            act.untilMs(),
                            merged.id()))
                    .thenCompose(
                            acted -> acted.result() == Result.DONE && act.note() != null ? act(note) : done(acted));
        });
    }

    /** It names the alert that its officer saw. That one's last version never changes, and so cannot show a repeat. */
    private static Act noteFor(Alert survivor, Act act, Alert merged) {
        boolean isFirstMerge = act.via() == 0;
        long seen = isFirstMerge && act.version() >= merged.version() ? 0 : act.version();
        return new Act(
                Action.NOTE, survivor.id(), seen, act.by(), act.note(), 0, isFirstMerge ? merged.id() : act.via());
    }

    /** It goes to the shard whose ids it is one of, so that the shard gives that id to no other. */
    private CompletableFuture<AlertOutcome> restore(Restore restore) {
        return wherever(restore, false)
                .thenCompose(known -> known.result() == Result.UNKNOWN
                        ? at(giverOf(restore.alert().id()), restore)
                        : done(known));
    }

    /** Beyond the first page of all the shards' ids, one of them may have left some out. */
    private CompletableFuture<AlertOutcome> recall(Recall recall) {
        return askAll(new Query(recall, Mode.ANYWAY), _ -> false, 0, null).thenApply(findings -> {
            SortedMap<Long, List<Recalled>> byId = outcomesOf(List.copyOf(findings.values())).stream()
                    .flatMap(outcome -> outcome.recalled().stream())
                    .collect(Collectors.groupingBy(Recalled::id, TreeMap::new, Collectors.toList()));
            return new AlertOutcome(
                    Result.DONE,
                    null,
                    byId.values().stream()
                            .limit(Recall.PAGE)
                            .flatMap(List::stream)
                            .toList());
        });
    }

    private CompletableFuture<AlertOutcome> everywhere(AlertCommand command) {
        return askAll(new Query(command, Mode.ANYWAY), _ -> false, 0, null)
                .thenCompose(findings -> findings.values().stream().allMatch(finding -> finding.outcome() != null)
                        ? done(AlertOutcome.of(Result.DONE))
                        : after(RETRY_MS).thenCompose(_ -> everywhere(command)));
    }

    private CompletableFuture<AlertOutcome> wherever(AlertCommand command, boolean wasMissed) {
        return askAll(new Query(command, Mode.IF_HERE), finding -> finding.outcome() != null, 0, null)
                .thenCompose(findings -> {
                    List<AlertOutcome> outcomes =
                            outcomesOf(findings.values().stream().toList());
                    if (!outcomes.isEmpty()) {
                        return done(outcomes.getFirst());
                    }
                    boolean isMissed = holding(findings, Holding.LEAVING).isEmpty();
                    return isMissed && wasMissed
                            ? done(AlertOutcome.of(Result.UNKNOWN))
                            : after(isMissed ? 0 : RETRY_MS).thenCompose(_ -> wherever(command, isMissed));
                });
    }

    /** A call is answered only once readers can see its alert. Hearing it again changes nothing. */
    private CompletableFuture<AlertOutcome> publish(Hear hear) {
        return hear(hear, false)
                .thenCompose(outcome ->
                        outcome.isUnpublished() ? after(RETRY_MS).thenCompose(_ -> publish(hear)) : done(outcome));
    }

    private CompletableFuture<AlertOutcome> hear(Hear hear, boolean wasMissed) {
        Signal signal = hear.signal();
        Sighting stated = hear.sighting();
        boolean cancels = signal.type() == Signal.Type.CANCELLATION;
        CompletableFuture<Void> patience = impatient.isDone() ? after(STRAGGLERS_MS) : impatient;
        // A slow shard may have a craft that fits better.
        Predicate<Finding> showsIt = finding -> !cancels
                && finding.craft().stream()
                        .filter(Craft::isOnScreen)
                        .filter(craft -> signal.track() == 0 || craft.track() == signal.track())
                        .map(craft -> stated.match(craft.sighting()))
                        .anyMatch(match -> signal.place() != null ? match == Match.SAME : match != Match.OTHER);
        return askAll(new Query(hear, Mode.LOOK), showsIt, STRAGGLERS_MS, patience)
                .thenCompose(findings -> {
                    List<Integer> silent = shardsBesides(findings.keySet());
                    List<Sighting> callers = new Hear(signal, hear.sender(), silent)
                            .callersAmong(
                                    findings.values().stream()
                                            .flatMap(finding -> finding.craft().stream())
                                            .toList(),
                                    findings.values().stream()
                                            .flatMap(finding -> finding.casualties().stream())
                                            .toList());
                    if (cancels && callers.size() > 1) {
                        return done(AlertOutcome.of(Result.AMBIGUOUS));
                    }
                    List<Integer> holders = holdersOf(findings, callers);
                    boolean isLeaving = !holding(findings, Holding.LEAVING).isEmpty();
                    boolean isSure = cancels
                            ? wasMissed && !isLeaving && silent.isEmpty()
                            : impatient.isDone() || (!isLeaving && (wasMissed || !holders.isEmpty()));
                    if (!isSure || findings.isEmpty()) {
                        return after(isLeaving ? RETRY_MS : 0).thenCompose(_ -> hear(hear, !isLeaving));
                    }
                    // Should a named track leave its shard meanwhile, it is not to be taken for one that has ended.
                    boolean hasNamedTrack = signal.track() != 0
                            && callers.stream().anyMatch(caller -> caller.track() == signal.track());
                    var told = new Hear(signal, hear.sender(), hasNamedTrack ? shardsBesides(holders) : silent);
                    int home = homeOf(signal);
                    CompletableFuture<AlertOutcome> heard = holders.isEmpty()
                            ? at(findings.containsKey(home) ? home : findings.firstKey(), told)
                            : atEach(holders, told);
                    return cancels && missesEveryAlarm(findings.values())
                            ? heard.thenApply(_ -> AlertOutcome.of(Result.AMBIGUOUS))
                            : heard;
                });
    }

    private List<Integer> shardsBesides(Collection<Integer> some) {
        return IntStream.range(0, shards())
                .filter(shard -> !some.contains(shard))
                .boxed()
                .toList();
    }

    /** Its identity has an alarm elsewhere, and never had one where the cancellation is. */
    private static boolean missesEveryAlarm(Collection<Finding> findings) {
        return findings.stream().anyMatch(Finding::hasAlarm)
                && findings.stream().allMatch(finding -> finding.holding() == Holding.NOTHING);
    }

    /** For each caller, the first shard that has it. With no caller, the one that has its alert. */
    private static List<Integer> holdersOf(SortedMap<Integer, Finding> findings, List<Sighting> callers) {
        if (!callers.isEmpty()) {
            var shards = new HashMap<Sighting, Integer>();
            findings.forEach((shard, finding) -> {
                finding.craft().forEach(craft -> shards.put(craft.sighting(), shard));
                finding.casualties().forEach(casualty -> shards.putIfAbsent(casualty, shard));
            });
            return callers.stream()
                    .map(caller -> Objects.requireNonNull(shards.get(caller)))
                    .distinct()
                    .toList();
        }
        var holders = new ArrayList<>(holding(findings, Holding.ACTIVE_ALERT));
        holders.addAll(holding(findings, Holding.PAST_ALERT));
        return holders.stream().limit(1).toList();
    }

    /** Every gateway picks the same, so that two which have one call at once raise one alert. */
    private int homeOf(Signal signal) {
        return directory
                .cells()
                .ownerOf(
                        signal.casualtyKey() == Identity.NONE
                                ? Objects.requireNonNull(signal.place()).leaf()
                                : Cells.leafFor(signal.identityKey()));
    }

    private CompletableFuture<AlertOutcome> atEach(List<Integer> shards, Hear hear) {
        List<CompletableFuture<Finding>> asked = shards.stream()
                .map(shard -> ask(shard, new Query(hear, Mode.IF_HERE)))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    List<AlertOutcome> outcomes = outcomesOf(
                            asked.stream().map(CompletableFuture::join).toList());
                    // Its track has moved on since the shard was asked.
                    return outcomes.size() < shards.size() ? hear(hear, false) : done(AlertOutcome.worstOf(outcomes));
                });
    }

    private CompletableFuture<AlertOutcome> at(int shard, AlertCommand command) {
        return ask(shard, new Query(command, Mode.ANYWAY))
                .thenApply(finding -> Objects.requireNonNull(finding.outcome()));
    }

    /**
     * The findings by shard: of all, or of those that have answered {@code graceMs} after one that is enough, or by the end of
     * {@code patience}.
     */
    private CompletableFuture<SortedMap<Integer, Finding>> askAll(
            Query query, Predicate<Finding> isEnough, long graceMs, @Nullable CompletableFuture<Void> patience) {
        int shards = shards();
        var findings = new ConcurrentSkipListMap<Integer, Finding>();
        var over = new CompletableFuture<Void>();
        IntStream.range(0, shards).forEach(shard -> {
            var _ = ask(shard, query).thenAccept(finding -> {
                findings.put(shard, finding);
                if (findings.size() == shards || (graceMs == 0 && isEnough.test(finding))) {
                    over.complete(null);
                } else if (isEnough.test(finding)) {
                    var _ = after(graceMs).thenRun(() -> over.complete(null));
                }
            });
        });
        if (patience != null) {
            var _ = patience.thenRun(() -> over.complete(null));
        }
        return over.thenApply(_ -> new TreeMap<>(findings));
    }

    private static List<Integer> holding(SortedMap<Integer, Finding> findings, Holding holding) {
        return findings.entrySet().stream()
                .filter(entry -> entry.getValue().holding() == holding)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<AlertOutcome> outcomesOf(List<Finding> findings) {
        return findings.stream().map(Finding::outcome).filter(Objects::nonNull).toList();
    }

    private int shards() {
        return Math.max(1, directory.shardCount());
    }

    private CompletableFuture<Finding> ask(int shard, Query query) {
        return untilDone(enquiries.ask(shard, query));
    }

    private CompletableFuture<Void> after(long delayMs) {
        return delayMs == 0 ? CompletableFuture.allOf() : untilDone(enquiries.after(delayMs));
    }

    private <T> CompletableFuture<T> untilDone(CompletableFuture<T> part) {
        var _ = result.whenComplete((_, _) -> part.cancel(false));
        return part;
    }

    private static CompletableFuture<AlertOutcome> done(AlertOutcome outcome) {
        return CompletableFuture.completedFuture(outcome);
    }
}
