package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.TargetNumbers;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.jspecify.annotations.Nullable;

/** Makes observations of what one marine radar tracks. */
public final class RadarTargets {
    /** Ends the label of each target that we write, so that it does not come back as a radar's. */
    public static final String OWN_MARK = "/HW";

    /** A radar repeats its smoothed tracks between turns, which adds nothing. No antenna turns faster than this. */
    private static final long LEAST_TURN_MS = 1_200;

    private static final long VELOCITY_LASTS_MS = 10_000;

    /** A number that leaps further is another target's. */
    static final double ONE_TARGET_M = 500;

    private static final int MOST_IN_A_BURST = 200_000;

    // Larger than a plot's, since those of one track are not independent.
    private static final float LEAST_ERROR_M = 30;
    private static final double BEARING_ERROR_RAD = Math.toRadians(0.5);

    private static final Skip REPEAT = Skip.noPosition("a radar's target, repeated within one turn");
    private static final Skip HELD_UP =
            Skip.damaged("a radar's target was held up on the way, and has no time of its own");

    /** {@code site} is the radar's, if that is known. */
    record Target(
            int number, boolean isPolar, Site at, @Nullable Site site, float speedMps, float courseDeg) {
        /** A round may have each number in both kinds of sentence. */
        int key() {
            return 2 * number + (isPolar ? 1 : 0);
        }
    }

    private record Dated(Target target, long timeMs) {
        boolean isOf(Target other, long otherMs, long withinMs) {
            return Math.abs(otherMs - timeMs) < withinMs && target.at.metresTo(other.at) < ONE_TARGET_M;
        }
    }

    record Arrival(Target target, long ofDayMs, long atMs, String place) {}

    final RadarClock clock = new RadarClock();
    long heardMs;

    /** It has gone with a namesake whose clock differs, and whichever comes back could be either. */
    boolean isClockInDoubt;

    /** It changes if a namesake appears that comes before it. */
    volatile String name;

    private final Decoding out;
    private final TargetNumbers numbers = new TargetNumbers();
    private final Map<Integer, Dated> reported = new HashMap<>();
    private final Map<Integer, Dated> velocities = new HashMap<>();
    private final List<Arrival> burst = new ArrayList<>();
    private final RadarPace pace = new RadarPace();
    private final Decoding.Holder holder = this::release;
    private boolean wasDraining;

    RadarTargets(Decoding out, String name) {
        this.out = out;
        this.name = name;
    }

    /** What an earlier connection has shown of the radar tells a backlog on this one from a wrong clock. */
    void continueFrom(RadarTargets before) {
        if (!before.isClockInDoubt) {
            clock.continueFrom(before.clock);
        }
        pace.continueFrom(before.pace);
    }

    String input() {
        return out.input();
    }

    boolean isReadBy(Decoding decoding) {
        return out.equals(decoding);
    }

    boolean isAtWork(long nowMs) {
        return !out.isDisconnected() && Math.abs(nowMs - heardMs) <= OwnData.LASTS_MS;
    }

    /** For a target on a live link. {@code ofDayMs} may be {@link Decoding#NO_TIME}. */
    void onArrival(Target target, long ofDayMs, Supplier<String> place) {
        if (release(false)) {
            if (!out.sender().isInBurst() || (ofDayMs != NO_TIME && clock.isKnown())) {
                pace.onLive(target, out.arrivalMs());
                report(target, date(ofDayMs, out.arrivalMs()), place);
                return;
            }
            pace.onSilenceUntil(out.arrivalMs());
            out.hold(holder);
        }
        burst.add(new Arrival(target, ofDayMs, out.arrivalMs(), place.get()));
        switch (burst.size() == MOST_IN_A_BURST ? RadarPace.Verdict.UNKNOWN : pace.judge(burst.getLast())) {
            case NOT_YET -> {}
            case DRAINING -> onDraining();
            case LIVE -> dateBurst(wasDraining ? startOfLastRound() : 0);
            case UNKNOWN -> dateBurst(startOfLastRound());
        }
    }

    /** A radar that waits for its antenna has caught up. True if nothing is held any more. */
    private boolean release(boolean inputRests) {
        if (!burst.isEmpty() && (inputRests || Math.abs(out.arrivalMs() - burst.getLast().atMs) >= LEAST_TURN_MS)) {
            dateBurst(wasDraining && out.isDisconnected() ? burst.size() : startOfLastRound());
        }
        return burst.isEmpty();
    }

    private void onDraining() {
        wasDraining = true;
        List<Arrival> old = burst.subList(0, startOfLastRound());
        old.stream().filter(each -> each.ofDayMs == NO_TIME).forEach(each -> out.skip(HELD_UP, each::place));
        old.removeIf(each -> each.ofDayMs == NO_TIME);
    }

    private long date(long ofDayMs, long arrivalMs) {
        long timeMs = ofDayMs == NO_TIME ? arrivalMs : clock.date(ofDayMs, arrivalMs);
        if (ofDayMs != NO_TIME && !clock.isRight()) {
            out.assume(
                    "a radar's clock is wrong, or its link is steadily late; its targets are dated by their arrival");
        }
        return ofDayMs != NO_TIME && clock.isRight()
                ? timeMs
                : timeMs - Math.floorMod(timeMs, Observations.ARRIVAL_STEP_MS);
    }

    private int startOfLastRound() {
        Set<Integer> inRound = new HashSet<>();
        int start = burst.size();
        while (start > 0 && inRound.add(burst.get(start - 1).target.key())) {
            start--;
        }
        return start;
    }

    /** Those before {@code firstNew} were held up. */
    private void dateBurst(int firstNew) {
        burst.reversed().stream()
                .filter(each -> each.ofDayMs != NO_TIME)
                .findFirst()
                .ifPresent(last -> clock.expect(last.ofDayMs, last.atMs));
        wasDraining = false;
        for (int i = 0; i < burst.size(); i++) {
            Arrival each = burst.get(i);
            if (each.ofDayMs == NO_TIME && i < firstNew) {
                out.skip(HELD_UP, each::place);
            } else {
                report(each.target, date(each.ofDayMs, each.atMs), each::place);
            }
        }
        burst.clear();
    }

    void report(Target target, long timeMs, Supplier<String> place) {
        if (target.isPolar) {
            velocities.put(target.number, new Dated(target, timeMs));
        }
        Dated last = reported.get(target.number);
        if (last != null && last.isOf(target, timeMs, LEAST_TURN_MS)) {
            out.skip(REPEAT, place);
            return;
        }
        int row = out.begin(out.sensor("radar", name), timeMs, target.at.lat(), target.at.lon(), Kind.UNKNOWN, place);
        if (row >= 0) {
            Observations batch = out.batch();
            stateError(batch, row, target);
            Dated moving = velocities.get(target.number);
            if (moving != null && moving.isOf(target, timeMs, VELOCITY_LASTS_MS)) {
                batch.speedMps[row] = moving.target.speedMps;
                batch.courseDeg[row] = moving.target.courseDeg;
            }
            batch.scan[row] = numbers.scanOf(target.number);
            reported.put(target.number, new Dated(target, timeMs));
            out.commit(place);
        }
    }

    private static void stateError(Observations batch, int row, Target target) {
        Site site = target.site;
        batch.errM[row] = 2 * LEAST_ERROR_M;
        if (site != null) {
            GeodesicData way = Geodesic.WGS84.Inverse(site.lat(), site.lon(), target.at.lat(), target.at.lon());
            batch.errM[row] = Math.max(LEAST_ERROR_M, (float) Math.rint(way.s12 * BEARING_ERROR_RAD));
            batch.errMinorM[row] = LEAST_ERROR_M;
            batch.errAxisDeg[row] = Math.floorMod(Math.round(way.azi2 + 90), 180);
        }
    }
}
