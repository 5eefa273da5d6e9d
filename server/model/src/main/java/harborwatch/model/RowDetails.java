package harborwatch.model;

import java.nio.ByteBuffer;

/** What {@link TrackRows} have beyond what clients are told, encoded: a 32-bit length, and {@link Sections}. Immutable. */
final class RowDetails {
    /** For the few rows that have any of the last four words: the row, and those. */
    private static final int COLUMNS = 1;

    private static final int TRACKER_STATES = 2;
    private static final int NOTES = 3;
    private static final int SOURCES = 4;

    private final ByteBuffer encoded;
    private final Sections sections;

    private RowDetails(ByteBuffer encoded) {
        this.encoded = encoded;
        sections = Sections.read("a batch of tracks", new ByteReader(encoded), SOURCES);
    }

    static RowDetails take(ByteReader in) {
        return new RowDetails(in.take(in.getInt()));
    }

    /** @param withSurvivors false if those of merged tracks are written elsewhere */
    static void write(ByteWriter out, TrackRows rows, boolean withSurvivors) {
        int begun = out.beginSection();
        out.putSection(COLUMNS, body -> writeColumns(body, rows, withSurvivors));
        out.putSection(TRACKER_STATES, body -> rows.trackerStates().writeTrackerStates(body, rows.size()));
        out.putSection(NOTES, body -> rows.trackerStates().writeNotes(body, rows.size()));
        out.putSection(SOURCES, body -> Sources.write(body, rows));
        out.endSection(begun);
    }

    void write(ByteWriter out) {
        out.putInt(encoded.remaining()).putBytes(encoded);
    }

    void writeWithoutTrackerStates(ByteWriter out) {
        int begun = out.beginSection();
        out.putSection(COLUMNS, sections.bytes(COLUMNS)).putSection(SOURCES, sources());
        out.endSection(begun);
    }

    void readColumns(TrackRows rows) {
        for (ByteReader in = sections.reader(COLUMNS); in.remaining() > 0; ) {
            int at = in.getVarintAsInt() * TrackRows.WORDS;
            for (int word = TrackRows.SURVIVOR; word < TrackRows.WORDS; word++) {
                rows.words()[at + word] = in.getVarint();
            }
        }
        Sources.read(sections.reader(SOURCES), rows);
    }

    /** These clients are told too. */
    ByteBuffer sources() {
        return sections.bytes(SOURCES);
    }

    /** {@code wanted} has a word of bits for each 64 rows, from {@code firstWord} on. */
    void readTrackerStates(TrackRows rows, long[] wanted, int firstWord) {
        rows.trackerStates().read(sections.reader(TRACKER_STATES), sections.reader(NOTES), wanted, firstWord);
    }

    void markTrackerStates(long[] bits, int firstWord) {
        TrackerStates.markTrackerStates(sections.reader(TRACKER_STATES), bits, firstWord);
    }

    void markNotes(long[] bits, int firstWord) {
        TrackerStates.markNotes(sections.reader(NOTES), bits, firstWord);
    }

    private static void writeColumns(ByteWriter out, TrackRows rows, boolean withSurvivors) {
        long[] words = rows.words();
        for (int row = 0; row < rows.size(); row++) {
            int at = row * TrackRows.WORDS;
            boolean hasSurvivor = rows.mergedInto(row) != 0 && (withSurvivors || rows.status(row) != Status.MERGED);
            long marks = words[at + TrackRows.MARKS] & ~Sources.BITS;
            if (hasSurvivor || (words[at + TrackRows.REMOVED] | rows.sentIdentity(row) | marks) != 0) {
                out.putVarint(row);
                for (int word = TrackRows.SURVIVOR; word < TrackRows.WORDS; word++) {
                    out.putVarint(words[at + word]);
                }
            }
        }
    }
}
