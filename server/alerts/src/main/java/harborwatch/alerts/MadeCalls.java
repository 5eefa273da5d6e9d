package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.QueryCodec;
import harborwatch.model.alert.Signal;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A case's calls as they were made: those of officers whole, and the newest of the sensors' by {@link Signal#key}. */
final class MadeCalls {
    private static final int MOST_ENTERED = 32;
    private static final int MOST_HEARD = 16;

    private final SequencedMap<Long, Signal> entered = new LinkedHashMap<>(0);
    private final SequencedSet<Long> heard = new LinkedHashSet<>(0);

    void add(Signal call) {
        if (!call.isOfficers()) {
            addHeard(call.key());
        } else if (entered.putIfAbsent(call.key(), call) == null && entered.size() > MOST_ENTERED) {
            entered.values().stream()
                    .min(Comparator.comparingInt(Gravity::ofWords))
                    .ifPresent(least -> entered.remove(least.key()));
        }
    }

    void addHeard(long key) {
        if (heard.add(key) && heard.size() > MOST_HEARD) {
            heard.removeFirst();
        }
    }

    void addAll(MadeCalls others) {
        others.entered.values().forEach(this::add);
        others.heard.forEach(this::addHeard);
    }

    boolean hasOfficers() {
        return !entered.isEmpty();
    }

    boolean hasSensors() {
        return !heard.isEmpty();
    }

    boolean hasOfficersBeyond(MadeCalls others) {
        return !others.entered.keySet().containsAll(entered.keySet());
    }

    boolean has(long key) {
        return entered.containsKey(key) || heard.contains(key);
    }

    boolean names(long track) {
        return track != 0 && entered.values().stream().anyMatch(call -> call.track() == track);
    }

    /** Whether officers have chosen tracks for both, and have given them neither a track nor an identity in common. */
    boolean areForAnotherCraftThan(MadeCalls others) {
        return namesATrack()
                && others.namesATrack()
                && entered.values().stream()
                        .noneMatch(call -> others.names(call.track()) || others.hasOneFor(call.identity()));
    }

    boolean namesATrack() {
        return entered.values().stream().anyMatch(call -> call.track() != 0);
    }

    private boolean hasOneFor(@Nullable String identity) {
        return identity != null && entered.values().stream().anyMatch(call -> identity.equals(call.identity()));
    }

    Collection<Signal> officers() {
        return entered.values();
    }

    Collection<Long> officersKeys() {
        return entered.keySet();
    }

    List<Long> keys() {
        return Stream.concat(entered.keySet().stream(), heard.stream()).toList();
    }

    void write(ByteWriter out) {
        out.putVarint(entered.size());
        entered.values().forEach(call -> out.putBlob(QueryCodec.encode(call)));
        heard.forEach(out::putLong);
    }

    void read(ByteReader in) {
        for (int left = in.getCount(); left > 0; left--) {
            add(QueryCodec.decodeSignal(in.getBlob()));
        }
        while (in.remaining() > 0) {
            heard.add(in.getLong());
        }
    }
}
