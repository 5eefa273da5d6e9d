package harborwatch.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Signal;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The kinds of emergency and the texts that an alert has had. A signal with any other is no repeat, however it is dated. */
final class Gist {
    private static final int MOST_TEXTS = 32;

    /** A bit for each. */
    private long kinds;

    private final SequencedSet<Integer> textHashes = new LinkedHashSet<>(0);

    void add(Emergency kind, @Nullable String text) {
        kinds |= bitOf(kind);
        if (text != null) {
            add(hashOf(text));
        }
    }

    void addAll(Gist other) {
        kinds |= other.kinds;
        other.textHashes.forEach(this::add);
    }

    boolean includes(Signal signal) {
        return includes(signal.emergency()) && (signal.text() == null || includes(signal.text()));
    }

    boolean includes(Emergency kind) {
        return (bitOf(kind) & ~kinds) == 0;
    }

    boolean includesAll(Gist other) {
        return (other.kinds & ~kinds) == 0 && textHashes.containsAll(other.textHashes);
    }

    boolean includes(String text) {
        return textHashes.contains(hashOf(text));
    }

    private static int hashOf(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asInt();
    }

    private void add(int hash) {
        if (textHashes.add(hash) && textHashes.size() > MOST_TEXTS) {
            textHashes.removeFirst();
        }
    }

    private static long bitOf(Emergency kind) {
        return kind == Emergency.NONE ? 0 : 1L << kind.ordinal();
    }

    void write(ByteWriter out) {
        out.putVarint(kinds).putVarint(textHashes.size());
        textHashes.forEach(out::putInt);
    }

    void read(ByteReader in) {
        kinds |= in.getVarint();
        for (int left = in.getCount(); left > 0; left--) {
            add(in.getInt());
        }
    }
}
