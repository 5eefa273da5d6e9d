package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lists and periods, as the archive's own formats have them. */
final class Encoding {
    private Encoding() {}

    static <T> void writeAll(ByteWriter out, List<T> items, BiConsumer<T, ByteWriter> each) {
        out.putVarint(items.size());
        items.forEach(item -> each.accept(item, out));
    }

    static <T> List<T> readAll(ByteReader in, Function<ByteReader, T> each) {
        return Stream.generate(() -> each.apply(in)).limit(in.getCount()).toList();
    }

    static void writePeriod(Period period, ByteWriter out) {
        out.putVarint(period.from()).putSignedVarint(period.to() - period.from());
    }

    static Period readPeriod(ByteReader in) {
        long from = in.getVarint();
        return new Period(from, from + in.getSignedVarint());
    }
}
