package harborwatch.services.holds;

import com.google.common.base.Strings;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.services.holds.Holds.Hold;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Works out how the holds must grow to cover some distress. They never shrink, and nothing goes uncovered: where there is no
 * room for another hold, the one that has to grow least covers that too.
 */
final class HoldPlan {
    /** False calls leave supervisors the rest. */
    private static final int MOST = Holds.MOST - 1_000;
    /** So one sensor alone gets two thirds of the room, and each further one two thirds of what is left. */
    private static final int SHARE_OVER_FREE = 2;

    private static final int MOST_OF_AN_ALERT = 20;
    /** A casualty that goes further gets another hold, so that a wrong position does not hold all the water between. */
    private static final double WIDEST_DEG = 1;

    private final Map<String, Hold> holds = new HashMap<>();
    private final SetMultimap<String, String> idsBySensor = HashMultimap.create();
    private final Set<String> shared = new HashSet<>();
    private final Set<String> unneededMarks = new HashSet<>();
    private final Map<String, Hold> changed = new LinkedHashMap<>();
    private final long nowMs;

    HoldPlan(Collection<String> rows, long nowMs) {
        this.nowMs = nowMs;
        rows.stream().map(Holds::read).forEach(this::index);
    }

    Map<String, Hold> changed() {
        return changed;
    }

    /** The marks of released holds on which none of the alerts so far depends. */
    Set<String> unneededMarks() {
        return unneededMarks;
    }

    /** What a supervisor has narrowed or released stays so. */
    void cover(Alert alert, Period period, List<Bbox> boxes) {
        List<Hold> own = holdsOf(alert);
        own.forEach(hold -> unneededMarks.remove(hold.id()));
        if (own.isEmpty() || own.stream().anyMatch(Hold::isAutomatic)) {
            own.stream()
                    .filter(Hold::isAutomatic)
                    .forEach(hold -> grow(hold, new Extent(hold.extent().box(), period), false));
            boxes.forEach(box -> cover(alert, new Extent(box, period)));
        }
    }

    private void cover(Alert alert, Extent wanted) {
        List<Hold> own = holdsOf(alert);
        if (own.stream()
                        .anyMatch(hold ->
                                !hold.bbox().isEmpty() && hold.extent().box().encloses(wanted.box()))
                || (own.isEmpty() && isInASharedHold(alert, wanted))) {
            return;
        }
        List<Hold> growing = own.stream().filter(Hold::isAutomatic).toList();
        Optional<Hold> near =
                nearest(growing.stream().filter(hold -> reachOf(hold).intersects(wanted.box())), wanted);
        String sensor = sensorOf(alert);
        if (near.isEmpty() && own.size() < MOST_OF_AN_ALERT && hasRoomFor(sensor)) {
            put(new Hold(
                    idOf(alert, own.size()), wanted, alert.identity(), Alert.SYSTEM, nowMs, alert.sensor(), false));
        } else {
            Hold grown = near.or(() -> nearest(growing.stream(), wanted))
                    .or(() -> nearest(withIds(idsBySensor.get(sensor)), wanted))
                    .or(() -> nearest(withIds(idsBySensor.values()), wanted))
                    .orElseThrow();
            grow(grown, wanted, own.isEmpty());
        }
    }

    private boolean isInASharedHold(Alert alert, Extent wanted) {
        Optional<Hold> found = withIds(shared)
                .filter(hold -> Objects.equals(hold.sensor(), alert.sensor()) || !hasRoomFor(sensorOf(alert)))
                .filter(hold -> hold.released() == null || alert.raisedMs() < hold.placed())
                .filter(hold -> hold.extent().encloses(wanted))
                .findAny();
        found.ifPresent(hold -> unneededMarks.remove(hold.id()));
        return found.isPresent();
    }

    private boolean hasRoomFor(String sensor) {
        return idsBySensor.get(sensor).size() < SHARE_OVER_FREE * (MOST - idsBySensor.size());
    }

    private void grow(Hold hold, Extent more, boolean isAnothers) {
        if (isAnothers || !hold.extent().encloses(more)) {
            put(new Hold(
                    hold.id(),
                    hold.extent().spanning(more),
                    isAnothers ? "several calls" : hold.note(),
                    hold.by(),
                    hold.placed(),
                    hold.sensor(),
                    isAnothers || hold.shared() != null));
        }
    }

    private void put(Hold hold) {
        changed.put(hold.id(), hold);
        index(hold);
    }

    private void index(Hold hold) {
        holds.put(hold.id(), hold);
        if (hold.isAutomatic()) {
            idsBySensor.put(Strings.nullToEmpty(hold.sensor()), hold.id());
        }
        if (hold.shared() != null) {
            shared.add(hold.id());
        }
        if (hold.released() != null) {
            unneededMarks.add(hold.id());
        }
    }

    private List<Hold> holdsOf(Alert alert) {
        var own = new ArrayList<Hold>();
        for (Hold next = holds.get(idOf(alert, 0)); next != null; next = holds.get(idOf(alert, own.size()))) {
            own.add(next);
        }
        return own;
    }

    private Stream<Hold> withIds(Collection<String> ids) {
        return ids.stream().map(id -> Objects.requireNonNull(holds.get(id)));
    }

    private static String idOf(Alert alert, int index) {
        return Holds.OF_DISTRESS + TrackRows.idText(alert.id()) + (index == 0 ? "" : "." + (index + 1));
    }

    private static String sensorOf(Alert alert) {
        return Strings.nullToEmpty(alert.sensor());
    }

    /** All that is near both of two opposite corners. */
    private static Bbox reachOf(Hold hold) {
        Bbox box = hold.extent().box();
        return new Bbox(box.westE7(), box.southE7(), box.westE7(), box.southE7())
                .widened(WIDEST_DEG)
                .within(new Bbox(box.eastE7(), box.northE7(), box.eastE7(), box.northE7()).widened(WIDEST_DEG));
    }

    private static Optional<Hold> nearest(Stream<Hold> some, Extent wanted) {
        return some.map(hold -> Map.entry(growthOf(hold.extent(), wanted), hold))
                .min(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue);
    }

    private static double growthOf(Extent extent, Extent more) {
        return volumeOf(extent.spanning(more)) - volumeOf(extent);
    }

    private static double volumeOf(Extent extent) {
        Bbox box = extent.box();
        return (double) box.widthE7()
                * (box.northE7() - box.southE7())
                * (extent.period().to() - extent.period().from());
    }
}
