package harborwatch.alerts.patrol;

import com.google.common.base.Suppliers;
import harborwatch.model.Succession;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Fleet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** What has become of the tracks whose ids are over in one step. Most steps never ask, so it is worked out when one does. */
public final class Heirs {
    private final TrackRows changes;
    private final List<Succession> successions;
    private final Fleet fleet;
    /** For each track that has changed: itself, its successor, or 0. */
    private final Supplier<Long2LongMap> next = Suppliers.memoize(this::link);

    public Heirs(TrackRows changes, List<Succession> successions, Fleet fleet) {
        this.changes = changes;
        this.successions = successions;
        this.fleet = fleet;
    }

    /** The id under which a track's object goes on, which may be the same, or 0. */
    public long of(long track) {
        Long2LongMap links = next.get();
        long heir = track;
        for (int left = links.size(); heir != 0 && links.getOrDefault(heir, heir) != heir; left--) {
            heir = left == 0 ? 0 : links.get(heir);
        }
        return heir;
    }

    public boolean isHere(long heir) {
        return heir != 0 && (next.get().containsKey(heir) || fleet.craft(heir) != null);
    }

    /** The neighbour that has one which is not here, if any is known to. */
    public OptionalInt shardOf(long heir) {
        return fleet.neighbourWith(heir);
    }

    Fleet fleet() {
        return fleet;
    }

    private Long2LongMap link() {
        var links = new Long2LongOpenHashMap(changes.size());
        for (int row = 0; row < changes.size(); row++) {
            links.put(
                    changes.id(row),
                    switch (changes.status(row)) {
                        case MERGED -> changes.mergedInto(row);
                        case ENDED -> 0;
                        case LIVE, TENTATIVE -> changes.id(row);
                    });
        }
        successions.forEach(succession -> links.put(succession.from(), succession.to()));
        return links;
    }
}
