package harborwatch.alerts.rules;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Order.Zone;
import java.util.Collection;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/** Finds zones by their figures' boxes. Immutable and thread-safe. */
public final class ZoneIndex {
    private final STRtree tree = new STRtree();

    public ZoneIndex(Collection<Zone> zones) {
        for (Zone zone : zones) {
            for (Figure figure : zone.shape().figures()) {
                Globe.flatten(figure.box(zone.shape().radiusM())).forEach(box -> tree.insert(box, zone));
            }
        }
        tree.build();
    }

    /** Each that may come within a distance, once or more. */
    public void forEachNear(S2Point position, double distanceM, Consumer<Zone> visitor) {
        for (Envelope box : Globe.flatten(Globe.boxAround(position, distanceM))) {
            tree.query(box, zone -> visitor.accept((Zone) zone));
        }
    }

    boolean hasAnyNear(S2Point position, double distanceM) {
        return !tree.isEmpty()
                && Globe.flatten(Globe.boxAround(position, distanceM)).stream()
                        .anyMatch(box -> !tree.query(box).isEmpty());
    }
}
