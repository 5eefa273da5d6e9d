package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationIds;
import harborwatch.model.ObservationLines;
import harborwatch.model.Tile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the areas in which a body's lines lie, from the first digits of their positions. */
final class AreaSkimmer {
    private static final int UNKNOWN = Integer.MIN_VALUE;
    private static final int KEY_BYTES = 5;
    private static final long KEY_MASK = (1L << (8 * KEY_BYTES)) - 1;
    private static final long LAT = key("lat");
    private static final long LON = key("lon");

    private final byte[] bytes;
    private final ObservationIds ids;
    private final int mostAreas;
    private boolean isAnywhere;
    private @Nullable Tile lastTile;
    private int at;
    // Where the last line had them: the first from its start, and the other from the end of the first.
    private int latOffset;
    private int lonOffset;

    /** Once the lines lie in more than {@code mostAreas}, they count as lying anywhere, and the others cost nothing. */
    AreaSkimmer(byte[] bytes, ObservationIds ids, int mostAreas) {
        this.mostAreas = mostAreas;
        this.bytes = bytes;
        this.ids = ids;
    }

    @SuppressWarnings("ReferenceEquality") // It only saves time.
    void addLine(int from, int to) {
        if (isAnywhere) {
            return;
        }
        int latKey = findKey(LAT, from + latOffset, from, to);
        int lat = readThousandths(latKey, to);
        int latEnd = at;
        int lonKey = findKey(LON, latEnd + lonOffset, from, to);
        int lon = readThousandths(lonKey, to);
        if (lat == UNKNOWN || lon == UNKNOWN || ids.areas().size() > mostAreas) {
            isAnywhere = true;
            ids.addAnywhere();
            return;
        }
        latOffset = latKey - from;
        lonOffset = lonKey - latEnd;
        Tile tile = Tile.at(lat, lon);
        if (tile != lastTile) {
            lastTile = tile;
            tile.addAreasTo(ids);
        }
    }

    /** UNKNOWN also if an inner object might have a field of the same name. */
    private int findKey(long key, int guess, int from, int to) {
        if (guess > from && isKey(key, guess, to)) {
            return guess;
        }
        int opening = ObservationLines.find(bytes, from, to, '{', '{');
        for (int next = opening + 1; next < to && bytes[next] != '{'; next++) {
            if (bytes[next] == '"' && isKey(key, next, to)) {
                return next;
            }
        }
        return UNKNOWN;
    }

    private boolean isKey(long key, int from, int to) {
        return from + Long.BYTES <= to
                && (ByteWriter.longAt(bytes, from) & KEY_MASK) == key
                && bytes[from + KEY_BYTES] == ':'
                && bytes[from - 1] != '\\';
    }

    /** Rounds down, to within one. Leaves {@link #at} after the number. */
    private int readThousandths(int key, int to) {
        if (key == UNKNOWN) {
            return UNKNOWN;
        }
        byte[] text = bytes;
        int next = key + KEY_BYTES + 1;
        next += text[next] == ' ' ? 1 : 0;
        boolean isNegative = text[next] == '-';
        next += isNegative ? 1 : 0;
        int first = next;
        int value = 0;
        for (; next < to && next - first < 3 && text[next] >= '0' && text[next] <= '9'; next++) {
            value = 10 * value + text[next] - '0';
        }
        boolean hasDigits = next > first;
        value *= 1_000;
        if (next < to && text[next] == '.') {
            int unit = 100;
            for (next++; next < to && text[next] >= '0' && text[next] <= '9'; next++) {
                value += unit * (text[next] - '0');
                unit = unit == 100 ? 10 : unit == 10 ? 1 : 0;
            }
        }
        at = next;
        if (!hasDigits || next == to || (text[next] != ',' && text[next] != '}') || value > 180_000) {
            return UNKNOWN;
        }
        return isNegative ? -value - 1 : value;
    }

    private static long key(String name) {
        return ByteWriter.longAt(Arrays.copyOf(('"' + name + '"').getBytes(UTF_8), Long.BYTES), 0);
    }
}
