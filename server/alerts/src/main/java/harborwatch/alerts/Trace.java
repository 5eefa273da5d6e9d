package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Sighting.Match;
import harborwatch.model.alert.Signal;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is known of where a case's craft is: the position that its alert shows, and the last of its track. */
final class Trace {
    /** An old position is worth as much as a new one whose error is greater by this much for each second between them. */
    private static final double AGEING_MPS = 5;

    /** A track's position is saved no more often than this. */
    private static final long FOLLOWS_EVERY_MS = 10_000;

    /** Positions that are so close are one. */
    static final double ONE_PLACE_M = 50;

    private static final double ONE_TYPED_PLACE_M = 10;

    private static final int MOST_NAMESAKES = 8;
    private static final int OFF_THE_SPOT = 2;

    private final Case of;
    private final Set<Long> namesakes = new LinkedHashSet<>();

    /** The time of the alert's position. */
    private long placeMs;

    /** That of the call which gave it. */
    int gravity;

    private @Nullable Sighting tracked;

    /** The alert's position is only its track's: no signal has given one. */
    private boolean isBorrowed;

    /** Only its identity has put it on a track: none of that track's reports has signalled. */
    boolean isByIdentityAlone;

    /** When it was put on its track, that could not have been at the place of its calls. */
    private boolean wasOffTheSpot;

    Trace(Case of) {
        this.of = of;
        placeMs = of.alert.raisedMs;
    }

    /** The newest that is known. */
    Sighting last(Fleet fleet) {
        Craft craft = fleet.craft(of.track);
        if (craft != null) {
            return craft.sighting();
        }
        if (tracked == null || (of.track == 0 && tracked.timeMs() < placeMs - FOLLOWS_EVERY_MS)) {
            return stated();
        }
        // Two nameless tracks are two craft, unless the first has ended.
        return of.track == 0 && of.calledAs == Identity.NONE ? tracked.withoutTrack() : tracked;
    }

    /** A signal may repeat the position of the first call, though the track is elsewhere. */
    Sighting nearestTo(Sighting signal, Fleet fleet) {
        Sighting last = last(fleet);
        boolean repeatsIt = signal.track() == 0
                && signal.match(last) != Match.SAME
                && signal.at(placeMs).match(stated()) == Match.SAME;
        return repeatsIt ? stated() : last;
    }

    Match match(Sighting other, Fleet fleet) {
        if (of.sought != null && other.track() != 0) {
            return other.track() == of.sought.id ? Match.SAME : Match.OTHER;
        }
        Sighting own = nearestTo(other, fleet);
        // A track that has been too far off does not become the craft just because time passes.
        Match match = own.match(namesakes.contains(other.track()) ? other.at(own.timeMs()) : other);
        // A craft that has had a track of its own is not taken for one that is merely near.
        boolean isOnlyNear = match == Match.UNKNOWN && of.track == 0 && tracked != null && other.track() != 0;
        boolean isOnlyNearAnOfficers = match == Match.UNKNOWN && of.isOfficers() && areTwoStatedPlaces(other);
        return isOnlyNear || isOnlyNearAnOfficers ? Match.OTHER : match;
    }

    /** What it takes for an officer's call to join. */
    boolean isSurely(Sighting other, Fleet fleet) {
        Match match = match(other, fleet);
        return match == Match.SAME || (match == Match.UNKNOWN && !areTwoStatedPlaces(other));
    }

    private boolean areTwoStatedPlaces(Sighting other) {
        return of.track == 0 && other.track() == 0 && of.alert.place != null && other.place() != null;
    }

    boolean fits(Sighting other, Fleet fleet) {
        return match(other, fleet) != Match.OTHER;
    }

    /** Its track was far from the place of the call, and has not signalled itself. */
    boolean isOnlyWithinReach() {
        return isByIdentityAlone && namesakes.contains(of.track);
    }

    /** Its calls all came from one place, and its track is only near that. A craft that is on the spot may yet be heard. */
    boolean isOnlyNear(Fleet fleet) {
        return fleet.craft(of.track) != null
                && isByIdentityAlone
                && statedPlace() != null
                && !of.hasUnplacedCall
                && of.alert.otherPlaces.isEmpty()
                && wasOffTheSpot
                && !isOnTheSpot(last(fleet), true);
    }

    /** For one that {@link #isOnlyNear}. A track that only calls have made may be this very call's. */
    boolean prefers(Sighting craft) {
        Place place = craft.place();
        Place spot = of.alert.place;
        return craft.track() != of.track
                && !craft.isCalled()
                && place != null
                && spot != null
                && place.metresTo(spot) < 2 * Sighting.CALL_M
                && isOnTheSpot(craft, namesakes.contains(craft.track()));
    }

    /** What only a craft within a mile of the calls may be. */
    Sighting spot() {
        return new Sighting(of.calledAs, 0, of.alert.place, placeMs, Float.NaN, false);
    }

    /** A craft that has been seen elsewhere does not come to fit just because time passes. */
    private boolean isOnTheSpot(Sighting craft, boolean wasElsewhere) {
        return spot().match(wasElsewhere ? craft.at(placeMs) : craft) == Match.SAME;
    }

    /** Returns whether that is news. */
    boolean noteNamesake(long track) {
        return track != 0 && namesakes.size() < MOST_NAMESAKES && namesakes.add(track);
    }

    void locate(Signal signal, long nowMs) {
        locate(signal.place(), signal.madeMs(), Gravity.ofPlace(signal), nowMs);
    }

    /** Shows the position of the graver call, or of two that are as grave the better. The other is noted, if the two disagree. */
    private void locate(@Nullable Place place, long timeMs, int itsGravity, long nowMs) {
        Place shown = of.alert.place;
        if (place == null) {
            of.hasUnplacedCall = true;
            return;
        }
        if (shown != null && !isBorrowed) {
            boolean isBetter =
                    place.errM() - shown.errM() < AGEING_MPS * (timeMs - placeMs) / 1e3 || Case.isAhead(placeMs, nowMs);
            if (itsGravity == gravity ? !isBetter || Gravity.isDatum(gravity) : itsGravity < gravity) {
                if (place.metresTo(shown) > OtherPlaces.SAME_M) {
                    OtherPlaces.add(of.alert.otherPlaces, place);
                }
                noteBeside(shown, place, timeMs, itsGravity, nowMs);
                return;
            }
            if (place.metresTo(shown) > 0) {
                OtherPlaces.add(of.alert.otherPlaces, shown);
            }
            noteBeside(place, shown, placeMs, gravity, nowMs);
        }
        of.alert.place = place;
        placeMs = timeMs;
        gravity = itsGravity;
        isBorrowed = false;
        namesakes.clear();
    }

    /** Returns whether there is anything new to save. */
    boolean follow(Craft craft) {
        if (of.alert.place == null) {
            of.alert.place = craft.place();
            placeMs = craft.timeMs();
            isBorrowed = true;
        }
        if (tracked == null
                && isByIdentityAlone
                && !isBorrowed
                && stated().withoutTrack().match(craft.sighting().at(placeMs)) == Match.OTHER) {
            var _ = noteNamesake(craft.track());
        }
        if (tracked == null) {
            wasOffTheSpot = !isBorrowed && !isOnTheSpot(craft.sighting(), false);
            of.elsewhere.explainBy(craft.sighting());
        }
        boolean isNews = tracked == null
                || tracked.track() != craft.track()
                || tracked.isCalled() != craft.isOnlyCalled()
                || Math.abs(craft.timeMs() - tracked.timeMs()) >= FOLLOWS_EVERY_MS;
        tracked = isNews ? craft.sighting() : tracked;
        return isNews;
    }

    /** With the track gone, only the alert says where the craft was last. A place that an officer gave is still shown. */
    void loseTrack(long nowMs) {
        Place last = tracked == null ? null : tracked.place();
        if (tracked == null || last == null) {
            return;
        }
        Place shown = statedPlace();
        if (shown != null && Gravity.isOfficers(gravity)) {
            OtherPlaces.add(of.alert.otherPlaces, last);
            of.alert.lastSeen = last.metresTo(shown) > ONE_PLACE_M ? last : null;
        } else if (tracked.timeMs() > placeMs) {
            if (shown != null) {
                OtherPlaces.add(of.alert.otherPlaces, shown);
                noteBeside(last, shown, placeMs, gravity, nowMs);
            }
            of.alert.place = last;
            placeMs = tracked.timeMs();
        }
    }

    /** Null unless an officer has given the place that is shown. */
    @Nullable
    Sighting byOfficer() {
        return statedPlace() != null && Gravity.isOfficers(gravity) ? spot() : null;
    }

    boolean wasOnTheSpot() {
        return tracked != null && !wasOffTheSpot;
    }

    /** For a track that was never its craft's. */
    void disownTrack() {
        of.alert.place = isBorrowed ? null : of.alert.place;
        isBorrowed = false;
        tracked = null;
    }

    /** For the position of a call that was never its craft's. Its track gives it another. */
    void disown(@Nullable Place place) {
        if (place != null && place.equals(of.alert.place)) {
            of.alert.place = null;
        }
    }

    void absorb(Trace other, long nowMs) {
        other.of.alert.otherPlaces.forEach(box -> OtherPlaces.add(of.alert.otherPlaces, box));
        if (!other.isBorrowed) {
            locate(other.of.alert.place, other.placeMs, other.gravity, nowMs);
        }
        tracked = tracked == null ? other.tracked : tracked;
        of.hasUnplacedCall |= other.of.hasUnplacedCall;
        isByIdentityAlone &= other.isByIdentityAlone;
    }

    @Nullable
    Place statedPlace() {
        return isBorrowed ? null : of.alert.place;
    }

    private Sighting stated() {
        return new Sighting(of.calledAs, of.track, of.alert.place, placeMs, Float.NaN, of.track == 0);
    }

    private void noteBeside(Place shown, Place other, long timeMs, int itsGravity, long nowMs) {
        if (other.metresTo(shown) > (Gravity.isOfficers(itsGravity) ? ONE_TYPED_PLACE_M : ONE_PLACE_M)) {
            of.notes.remarkOnPlace(other, timeMs, Gravity.isOfficers(itsGravity), nowMs);
        }
    }

    void write(ByteWriter out) {
        out.putLong(placeMs).putByte(isBorrowed ? 1 : 0);
        out.putByte(!isByIdentityAlone ? 0 : wasOffTheSpot ? OFF_THE_SPOT : 1);
        out.putVarint(namesakes.size());
        namesakes.forEach(out::putVarint);
        if (tracked != null) {
            tracked.write(out);
        }
    }

    void read(ByteReader in) {
        placeMs = in.getLong();
        isBorrowed = in.getByte() != 0;
        int placing = in.getByte();
        isByIdentityAlone = placing != 0;
        wasOffTheSpot = placing == OFF_THE_SPOT;
        for (int left = in.getCount(); left > 0; left--) {
            namesakes.add(in.getVarint());
        }
        tracked = in.remaining() == 0 ? null : Sighting.read(in);
    }
}
