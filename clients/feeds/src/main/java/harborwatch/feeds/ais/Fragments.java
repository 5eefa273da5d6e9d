package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Skip;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the payloads of multi-sentence messages, which may interleave. Each lost message is reported once. */
final class Fragments {
    /** The parts are sent within a second, while their ids come round again after ten such messages. */
    private static final long MAX_WAIT_MS = 5_000;

    private static final int MAX_WAITING = 256;
    private static final Skip UNFINISHED = Skip.damaged("a multi-part message lacks a later part");
    private static final Skip ORPHAN = Skip.damaged("a multi-part message lacks an earlier part");

    private record Partial(byte[] payload, int parts, long startedMs) {}

    private final Map<String, Partial> waiting = new LinkedHashMap<>();
    private final Consumer<Skip> skips;

    Fragments(Consumer<Skip> skips) {
        this.skips = skips;
    }

    /** Adds part {@code number} of {@code total}, and returns the whole payload if that completes it. */
    byte @Nullable [] add(String key, int number, int total, byte[] part, long nowMs) {
        Partial earlier = waiting.remove(key);
        if (earlier != null && (earlier.parts != number - 1 || hasExpired(earlier, nowMs))) {
            skips.accept(UNFINISHED);
            earlier = null;
        }
        if (earlier == null && number > 1) {
            skips.accept(ORPHAN);
            return null;
        }
        byte[] payload = earlier == null ? part : join(earlier.payload, part);
        if (number == total) {
            return payload;
        }
        if (waiting.size() == MAX_WAITING) {
            waiting.remove(waiting.keySet().iterator().next());
            skips.accept(UNFINISHED);
        }
        waiting.put(key, new Partial(payload, number, earlier == null ? nowMs : earlier.startedMs));
        return null;
    }

    void finish() {
        waiting.forEach((_, _) -> skips.accept(UNFINISHED));
        waiting.clear();
    }

    private static boolean hasExpired(Partial partial, long nowMs) {
        return nowMs != NO_TIME && partial.startedMs != NO_TIME && Math.abs(nowMs - partial.startedMs) > MAX_WAIT_MS;
    }

    private static byte[] join(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }
}
