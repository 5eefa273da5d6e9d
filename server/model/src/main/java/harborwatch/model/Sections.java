package harborwatch.model;

import java.nio.ByteBuffer;

/**
 * Tagged sections, as {@link ByteWriter#putSection} writes them: a tag byte, a varint length and the body. They let a format
 * grow. A reader refuses a tag that it does not know, unless the tag says that it may be skipped.
 */
public final class Sections {
    /** Tags from this one to 127 are for what an earlier release can do without. */
    public static final int FIRST_OPTIONAL = 64;

    private static final int LAST_OPTIONAL = 127;
    private static final byte[] NOTHING = {};

    private final byte[] bytes;
    private final int start;
    private final int length;

    /** Bit {@code tag % 64} is set for each tag that is here. */
    private long present;

    private Sections(ByteReader in) {
        bytes = in.array();
        length = in.remaining();
        start = in.skip(0);
    }

    /** Takes the rest of the input. The format's tags below {@link #FIRST_OPTIONAL} run from 1 to {@code lastTag}. */
    public static Sections read(String format, ByteReader in, int lastTag) {
        return readKnown(format, in, (2L << lastTag) - 2);
    }

    /** The same, with a bit for each of those tags. */
    public static Sections readKnown(String format, ByteReader in, long knownTags) {
        var sections = new Sections(in);
        while (in.remaining() > 0) {
            int tag = in.getByte();
            in.skip(in.getCount());
            if (tag == 0 || tag > LAST_OPTIONAL) {
                throw new FormatException("%s has the impossible section %d".formatted(format, tag));
            }
            if (tag < FIRST_OPTIONAL && (knownTags & 1L << tag) == 0) {
                throw new UnknownFormatException(
                        "%s has section %d, which only a later release reads".formatted(format, tag));
            }
            sections.present |= 1L << tag;
        }
        return sections;
    }

    public boolean has(int tag) {
        return reader(tag).remaining() > 0;
    }

    /** Empty if the section is absent. */
    public ByteReader reader(int tag) {
        var in = new ByteReader(bytes, start, (present & 1L << tag) == 0 ? 0 : length);
        while (in.remaining() > 0) {
            boolean isIt = in.getByte() == tag;
            int count = in.getCount();
            int from = in.skip(count);
            if (isIt) {
                return new ByteReader(bytes, from, count);
            }
        }
        return new ByteReader(NOTHING, 0, 0);
    }

    /** Without a copy. */
    public ByteBuffer bytes(int tag) {
        ByteReader in = reader(tag);
        return in.take(in.remaining());
    }

    public byte[] copy(int tag) {
        return reader(tag).getRest();
    }
}
