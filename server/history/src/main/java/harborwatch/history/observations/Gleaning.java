package harborwatch.history.observations;

import harborwatch.model.Observations;
import harborwatch.model.PlotBlock;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.LaneReader;
import java.nio.ByteBuffer;

/** Gathers the first observations that match a query from lanes, with bounded work and memory. */
final class Gleaning {
    /** About a quarter of a second's decoding. */
    private static final long MAX_BYTES = 96 << 20;
    /** Late reports make segments overlap in time. A page covers this much anyway, or paging would hardly advance. */
    private static final long LEAST_SPAN_MS = 10_000;

    private final ObservationQuery query;
    private final TrackedObservations plots = new TrackedObservations();
    private ObservationPage page;
    private long bytesRead;

    /** It adds to a page. */
    Gleaning(ObservationQuery query, ObservationPage page) {
        this.query = query;
        this.page = page;
    }

    /** No later observation can still get onto the page. */
    long lastTime() {
        return page.through().time();
    }

    /** To be asked before reading more, all of which is from a time on. If not, the page ends there at the latest. */
    boolean goesOnAt(long time) {
        Cursor start = Cursor.before(time);
        if (start.compareTo(page.through()) < 0
                && bytesRead >= MAX_BYTES
                && time > query.after().time() + LEAST_SPAN_MS) {
            page = page.through(start);
        }
        return start.compareTo(page.through()) < 0;
    }

    void countRead(long bytes) {
        bytesRead += bytes;
    }

    void noteExpiredBefore(long time) {
        page = new ObservationPage(
                page.found(), page.through(), Math.max(page.completeFrom(), time), page.holes(), page.earliest());
    }

    void collect(ByteBuffer dataLane) {
        var lane = new LaneReader(dataLane, this::collect);
        while (lane.next()) {
            if (page.through().compareTo(lane.time(), lane.sensor(), lane.seq()) >= 0 && query.matches(lane)) {
                lane.addTo(page.found());
            }
        }
        if (page.found().size() > 2 * query.limit()) {
            page = page.first(query.limit());
        }
    }

    private void collect(String sensor, PlotBlock block) {
        long wanted = block.mayTouch(query.after().time(), lastTime()) ? query.candidates(sensor, block) : 0;
        wanted &= wanted == 0 ? 0 : block.rowsDuring(query.after().time(), lastTime());
        if (wanted != 0 && (wanted & ~block.rowsDuring(query.after().time() + 1, lastTime() - 1)) == 0) {
            block.addTo(page.found(), sensor, wanted, query.box());
        } else if (wanted != 0) {
            plots.clear();
            block.addTo(plots, sensor, wanted, query.box());
            Observations rows = plots.rows();
            for (int row = 0; row < rows.size(); row++) {
                if (query.after().compareTo(rows.time[row], sensor, rows.seq[row]) < 0
                        && page.through().compareTo(rows.time[row], sensor, rows.seq[row]) >= 0) {
                    page.found().add(plots, row);
                }
            }
        }
    }

    ObservationPage finish() {
        return page.first(query.limit());
    }
}
