package harborwatch.history.observations;

import harborwatch.history.gaps.Period;
import harborwatch.model.TrackedObservations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Copies of some observations that are kept outside the replicas, past their retention. */
public interface CopiedObservations {
    CopiedObservations NONE = _ -> Stream.empty();

    /** Its content is some {@link #encode encoded} blocks, and reading it may block. */
    record Copy(Period span, Supplier<List<ByteBuffer>> content) {}

    /** Those that touch a span, in order of their starts. */
    Stream<Copy> touching(Period span);

    /** As a block of the archive. */
    static byte[] encode(TrackedObservations some) {
        return ObservationLayout.encode(some);
    }

    /** Adds to a page what is kept of its gaps. */
    default ObservationPage addTo(ObservationPage page, ObservationQuery query) {
        var asked = new Period(query.after().time(), page.through().time());
        List<Period> gaps = asked.within(page.gaps());
        List<Copy> copies = gaps.isEmpty()
                ? List.of()
                : touching(asked)
                        .filter(copy -> !copy.span.within(gaps).isEmpty())
                        .toList();
        if (copies.isEmpty()) {
            return page;
        }
        var gleaning = new Gleaning(query, page);
        for (Copy copy : copies) {
            if (!gleaning.goesOnAt(copy.span.from())) {
                break;
            }
            for (ByteBuffer block : copy.content.get()) {
                gleaning.countRead(block.remaining());
                ObservationLayout.forEachLane(block, gleaning::collect);
            }
        }
        return gleaning.finish();
    }
}
