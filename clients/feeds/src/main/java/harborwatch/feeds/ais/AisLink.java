package harborwatch.feeds.ais;

import harborwatch.feeds.ais.AisClock.Fix;
import harborwatch.feeds.ais.FirstBacklog.Verdict;
import harborwatch.feeds.ais.LinkClock.Arrival;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Sender;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Skip;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One live sender of AIS without times. Its messages wait here until its {@link LinkClock} can date them. */
final class AisLink implements Decoding.Holder {
    private static final int MOST_HELD = 200_000;
    private static final long JUDGED_EVERY_MS = 250;
    /** Each judgement reads all that is held, so a long backlog is judged less often. */
    private static final int HELD_FOR_EACH_MS = 20;

    private static final long TOLD_AFTER_MS = 10_000;
    private static final Skip NO_MINUTE = Skip.damaged(
            "a backlog broke off before its end, so its times are not known; have the receiver add tag blocks");

    private static final Skip NO_ORDER = Skip.damaged(
            "old reports came in no order, so their times are not known; have the receiver add tag blocks");

    /** {@code index} is its place among the arrivals. */
    private record Held(int index, int ship, String place, LongConsumer onDated) {}

    private final Decoding out;
    private final Sender sender;
    private final LinkClock clock;
    private final List<Arrival> arrivals = new ArrayList<>();
    private final List<Held> held = new ArrayList<>();
    /** Those that have signalled. They wait only for the end of a burst, since a wrong minute does less harm than silence. */
    private final Set<Integer> urgentShips = new HashSet<>();

    private boolean hasUrgent;
    private long sinceMs;
    private long judgedMs;
    private int rests;

    AisLink(Decoding out, Sender sender, IntFunction<@Nullable Sighting> elsewhere) {
        this.out = out;
        this.sender = sender;
        clock = new LinkClock(elsewhere);
    }

    boolean isHolding() {
        return sender.isInBurst() || !arrivals.isEmpty();
    }

    /** Only while it is not holding. */
    long date(Fix fix, long arrivalMs) {
        long timeMs = clock.date(new Arrival(fix, arrivalMs));
        sender.setDraining(clock.isDraining());
        return timeMs;
    }

    /** Logs a report that only a guess has made late, which would else be stored with that time. True if so. */
    boolean refuses(long timeMs, long arrivalMs, Supplier<String> place) {
        boolean isGuess = clock.doubts(timeMs, arrivalMs);
        if (isGuess) {
            out.skip(NO_ORDER, place);
        }
        return isGuess;
    }

    void hold(Fix fix, long arrivalMs, boolean isUrgent, String place, LongConsumer onDated) {
        if (arrivals.isEmpty()) {
            sinceMs = sender.earliestMs();
            sender.atEndOfBurst(this::onBurstEnded);
        }
        if (isUrgent) {
            urgentShips.add(fix.ship());
        }
        hasUrgent |= urgentShips.contains(fix.ship());
        held.add(new Held(arrivals.size(), fix.ship(), place, onDated));
        arrivals.add(new Arrival(fix, arrivalMs));
        rests = 0;
        if (arrivals.size() == MOST_HELD) {
            act(sender.isInBurst() ? Verdict.DATE : Verdict.REFUSE);
        }
    }

    @Override
    public boolean release(boolean inputRests) {
        rests += inputRests ? 1 : 0;
        long waitedMs = Math.abs(out.arrivalMs() - judgedMs);
        if (!arrivals.isEmpty()
                && (inputRests || hasUrgent || waitedMs >= JUDGED_EVERY_MS + arrivals.size() / HELD_FOR_EACH_MS)) {
            // Other senders to the port may keep the input from resting.
            long silentMs = Math.max(
                    (long) rests * REST_MS, out.arrivalMs() - arrivals.getLast().atMs());
            act(clock.judgeFirst(arrivals, silentMs < REST_MS ? 0 : silentMs));
        }
        return arrivals.isEmpty();
    }

    private void onBurstEnded() {
        if (!arrivals.isEmpty()) {
            act(clock.lacksMinute(arrivals) ? clock.judgeFirst(arrivals, 0) : Verdict.DATE);
        }
    }

    private void act(Verdict verdict) {
        judgedMs = out.arrivalMs();
        if (verdict == Verdict.WAIT) {
            await();
            return;
        }
        if (verdict == Verdict.DATE) {
            long[] times = clock.dateBurst(arrivals, sinceMs);
            for (Held each : held) {
                if (urgentShips.contains(each.ship)
                        || !refuses(times[each.index], arrivals.get(each.index).atMs(), each::place)) {
                    each.onDated.accept(times[each.index]);
                }
            }
        } else {
            passUrgent();
            held.forEach(each -> out.skip(NO_MINUTE, each::place));
        }
        sender.setDraining(clock.isDraining());
        held.clear();
        arrivals.clear();
        urgentShips.clear();
        hasUrgent = false;
    }

    private void await() {
        passUrgent();
        sender.setDraining(true);
        out.hold(this);
        if (arrivals.getLast().atMs() - arrivals.getFirst().atMs() > TOLD_AFTER_MS) {
            out.assume(
                    "AIS comes faster than its own seconds pass, so it is a backlog, and waits until that has ended");
        }
    }

    private void passUrgent() {
        if (hasUrgent) {
            hasUrgent = false;
            long[] times = clock.followSeconds(arrivals, arrivals.getLast().atMs());
            held.stream()
                    .filter(each -> urgentShips.contains(each.ship))
                    .forEach(each -> each.onDated.accept(times[each.index]));
            held.removeIf(each -> urgentShips.contains(each.ship));
        }
    }
}
