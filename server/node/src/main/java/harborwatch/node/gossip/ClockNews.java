package harborwatch.node.gossip;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * What a node tells others about the time, as of the moment of sending.
 *
 * @param wallMs by its own clock
 * @param agreedMs the time that most clocks last agreed on, plus the time that has elapsed since; or 0
 * @param reportsMs by the newest reports that it has seen, or 0
 * @param reportsAgeMs how long ago those came
 */
public record ClockNews(long wallMs, long agreedMs, long reportsMs, long reportsAgeMs) {
    void write(ByteWriter out) {
        out.putLong(wallMs).putLong(agreedMs).putLong(reportsMs).putVarint(reportsAgeMs);
    }

    static ClockNews read(ByteReader in) {
        return new ClockNews(in.getLong(), in.getLong(), in.getLong(), in.getVarint());
    }
}
