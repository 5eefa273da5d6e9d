package harborwatch.tracking.track;

import harborwatch.model.Identity;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the tracks that a supervisor has given an identity, as {@link Holders} finds those that send one. */
public final class Labels {
    private final Long2ObjectOpenHashMap<List<Track>> byIdentity = new Long2ObjectOpenHashMap<>();

    public List<Track> tracksWith(long identity) {
        return byIdentity.getOrDefault(identity, List.of());
    }

    public void set(Track track, Track.@Nullable Label label) {
        List<Track> before = track.label == null ? null : byIdentity.get(track.label.identity());
        if (track.label != null && before != null && before.remove(track) && before.isEmpty()) {
            byIdentity.remove(track.label.identity());
        }
        track.label = label;
        if (label != null && label.identity() != Identity.NONE && !track.isRelic()) {
            byIdentity
                    .computeIfAbsent(label.identity(), _ -> new ArrayList<>(1))
                    .add(track);
        }
    }
}
