package harborwatch.alerts;

import harborwatch.model.Bbox;
import harborwatch.model.alert.Place;
import java.util.Comparator;
import java.util.List;

/** Keeps in a few boxes where a casualty has called from, so that its hold covers that too. Calls leave no trail. */
final class OtherPlaces {
    /** A position that is not shown, and is so near the one that is, is not worth a version of the alert. */
    static final double SAME_M = 500;

    private static final int MOST = 16;
    private static final long WIDEST_E7 = 2_500_000;

    private OtherPlaces() {}

    static void add(List<Bbox> boxes, Place place) {
        add(boxes, new Bbox(place.lonE7(), place.latE7(), place.lonE7(), place.latE7()));
    }

    static void add(List<Bbox> boxes, Bbox more) {
        if (boxes.stream().noneMatch(box -> box.encloses(more))) {
            boxes.stream()
                    .min(Comparator.comparingLong(box -> sideOf(box.spanning(more))))
                    .filter(nearest -> boxes.size() >= MOST || sideOf(nearest.spanning(more)) <= WIDEST_E7)
                    .ifPresentOrElse(
                            nearest -> boxes.set(boxes.indexOf(nearest), nearest.spanning(more)),
                            () -> boxes.add(more));
        }
    }

    private static long sideOf(Bbox box) {
        return Math.max(box.widthE7(), box.northE7() - box.southE7());
    }
}
