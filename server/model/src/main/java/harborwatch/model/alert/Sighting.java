package harborwatch.model.alert;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a track, an alert or a signal puts a craft, and when. An identity may be shared, and a call may give a wrong place, so
 * {@link #match} alone says whether two of these are one craft's.
 *
 * @param identity {@link Identity#NONE} for a nameless craft
 * @param track the one that it had then, or 0
 * @param speedMps NaN if no track has shown it
 * @param isCalled only calls put it there
 */
public record Sighting(
        long identity, long track, @Nullable Place place, long timeMs, float speedMps, boolean isCalled) {
    /** A position in a call may be rounded to the minute. */
    public static final double CALL_M = 1_852;

    /** Or it was typed in a while ago, or is wrong by a tenth of a degree. */
    private static final double WRONG_CALL_M = 12_000;

    /** Closer tracks may be doubles of one craft. */
    private static final double DOUBLES_M = 600;

    /** That is less if both are reported within this time. */
    private static final long AT_ONCE_MS = 20_000;

    private static final double RESOLUTION_M = 150;
    private static final double ERRORS = 3;
    private static final double DRIFT_MPS = 1;
    private static final double SHIP_MPS = 15;
    private static final double AIRCRAFT_MPS = 300;

    // Without these bounds, every namesake would come within reach in the end.
    private static final long LONGEST_RUN_MS = 3 * 3_600_000;
    private static final long LONGEST_UNSEEN_RUN_MS = 1_800_000;

    /** The best first. */
    public enum Match {
        SAME,
        /** It counts only if no other craft fits better. */
        UNKNOWN,
        OTHER
    }

    /** For two that answer to one identity, or to none. */
    public Match match(Sighting other) {
        if (track != 0 && track == other.track) {
            return Match.SAME;
        }
        boolean areTwoTracks = track != 0 && other.track != 0;
        boolean areNameless = identity == Identity.NONE && other.identity == Identity.NONE;
        if (place == null || other.place == null || (areNameless && areTwoTracks)) {
            return areNameless ? Match.OTHER : Match.UNKNOWN;
        }
        long apartMs = Math.abs(timeMs - other.timeMs);
        double apartM = place.metresTo(other.place);
        double fastestMps = 1.5 * Math.max(orZero(speedMps), orZero(other.speedMps)) + DRIFT_MPS;
        float errM = orZero(place.errM());
        float otherErrM = orZero(other.place.errM());
        // An identity in common makes it worth allowing for the worst.
        double gapM = apartM
                - ERRORS * (areNameless ? Math.hypot(errM, otherErrM) : errM + otherErrM)
                - fastestMps * Math.min(apartMs, LONGEST_RUN_MS) / 1e3;
        if (areNameless) {
            // Only the place ties them, so a rough one ties nothing.
            return gapM < RESOLUTION_M && apartM < CALL_M ? Match.SAME : Match.OTHER;
        }
        if (gapM < (!areTwoTracks ? CALL_M : apartMs < AT_ONCE_MS ? RESOLUTION_M : DOUBLES_M)) {
            return Match.SAME;
        }
        double unseenRunM = Float.isNaN(speedMps) && Float.isNaN(other.speedMps)
                ? topSpeedMps() * Math.min(apartMs, LONGEST_UNSEEN_RUN_MS) / 1e3
                : 0;
        return (isCalled || other.isCalled) && gapM < WRONG_CALL_M + unseenRunM ? Match.UNKNOWN : Match.OTHER;
    }

    public boolean mayBe(Sighting other) {
        return match(other) != Match.OTHER;
    }

    /** Whether this craft's word may end the other's call. Two tracks are two craft to the watch, so it takes more than a maybe. */
    public boolean speaksFor(Sighting other) {
        Match match = match(other);
        if (match != Match.UNKNOWN || track == 0 || other.track == 0 || place == null || other.place == null) {
            return match != Match.OTHER;
        }
        // A beacon's position is never typed in.
        return Emergency.ofBeacon(identity) == Emergency.NONE && place.metresTo(other.place) < 2 * CALL_M;
    }

    /** Of the tracks and the alerts with its identity, those that fit it best: one for each craft, the likeliest first. */
    public List<Sighting> candidatesAmong(List<Craft> namesakes, List<Sighting> alerts) {
        // A ship that a supervisor has merged away is its survivor.
        Stream<Sighting> tracked = namesakes.stream()
                .filter(craft -> namesakes.stream().noneMatch(survivor -> survivor.track() == craft.suppressedFor()))
                .sorted(Craft.LIKELIEST_CALLER_FIRST)
                .map(Craft::sighting);
        List<Sighting> all = Stream.concat(tracked, alerts.stream())
                .sorted(Comparator.comparing(one -> one.place == null))
                .toList();
        Match best = all.stream().anyMatch(one -> match(one) == Match.SAME) ? Match.SAME : Match.UNKNOWN;
        var kept = new ArrayList<Sighting>();
        for (Sighting one : all) {
            if (match(one) == best && kept.stream().noneMatch(one::mayBe)) {
                kept.add(one);
            }
        }
        return kept;
    }

    /** As if it had not moved by then. */
    public Sighting at(long otherMs) {
        return new Sighting(identity, track, place, otherMs, speedMps, isCalled);
    }

    public Sighting withoutTrack() {
        return on(0);
    }

    Sighting on(long otherTrack) {
        return new Sighting(identity, otherTrack, place, timeMs, speedMps, isCalled);
    }

    public Sighting nameless() {
        return new Sighting(Identity.NONE, track, place, timeMs, speedMps, isCalled);
    }

    /** As a craft that is no faster than it has been seen to be. */
    public Sighting unhurried() {
        return new Sighting(identity, track, place, timeMs, orZero(speedMps), isCalled);
    }

    public double topSpeedMps() {
        return Identity.isIcao(identity) ? AIRCRAFT_MPS : SHIP_MPS;
    }

    private static float orZero(float value) {
        return Float.isNaN(value) ? 0 : value;
    }

    public void write(ByteWriter out) {
        out.putLong(identity).putVarint(track).putByte(place == null ? 0 : 1);
        if (place != null) {
            place.write(out);
        }
        out.putLong(timeMs).putFloat(speedMps).putByte(isCalled ? 1 : 0);
    }

    public static Sighting read(ByteReader in) {
        return new Sighting(
                in.getLong(),
                in.getVarint(),
                in.getByte() == 0 ? null : Place.read(in),
                in.getLong(),
                in.getFloat(),
                in.getByte() != 0);
    }

    /** Takes the rest of the input. */
    public static List<Sighting> readAll(ByteReader in) {
        var all = new ArrayList<Sighting>();
        while (in.remaining() > 0) {
            all.add(read(in));
        }
        return all;
    }
}
