package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * A track of any shard, as the rules about pairs see it in one sweep.
 *
 * @param former the last track that it has taken the place of, or 0
 * @param rules the keys of those that it is inside the zone of, and subject to
 * @param claims a rule's key and a track, for each pair whose alert it holds
 * @param place in space, like its velocity
 */
record Target(
        Pose pose,
        int shard,
        long toldMs,
        long former,
        LongList rules,
        LongList claims,
        S2Point place,
        S2Point velocity) {
    static Target of(Pose pose, int shard, long toldMs, long former, LongList rules, LongList claims) {
        S2Point up = pose.position();
        return new Target(
                pose,
                shard,
                toldMs,
                former,
                rules,
                claims,
                Globe.inSpace(up),
                Globe.level(up, pose.eastMps, pose.northMps));
    }

    long track() {
        return pose.track;
    }

    /** A ship at rest may be silent for minutes, and its speed is noise. */
    S2Point placeAt(long timeMs) {
        return pose.speedMps() < Conduct.RESTING_MPS
                ? place
                : S2Point.add(place, S2Point.mul(velocity, (timeMs - pose.timeMs) / 1e3));
    }

    /** The same if it goes on with its turn, and then holds its course. */
    S2Point placeAfterTurningAt(long timeMs) {
        Helm.Turn turn = pose.turn;
        if (turn == null) {
            return placeAt(timeMs);
        }
        double turningS = (Math.min(timeMs, turnsUntilMs()) - pose.timeMs) / 1e3;
        double straightS = (timeMs - pose.timeMs) / 1e3 - turningS;
        double first = turn.aheadRadians();
        double sin = Math.sin(first + turn.radiansPerS() * turningS);
        double cos = Math.cos(first + turn.radiansPerS() * turningS);
        S2Point toPort = S2Point.crossProd(S2Point.normalize(place), velocity);
        return S2Point.add(
                place,
                S2Point.add(
                        S2Point.mul(velocity, (sin - Math.sin(first)) / turn.radiansPerS() + cos * straightS),
                        S2Point.mul(toPort, (Math.cos(first) - cos) / turn.radiansPerS() + sin * straightS)));
    }

    long turnsUntilMs() {
        return pose.timeMs + (pose.turn == null ? 0 : (long) (1_000 * pose.turn.forS()));
    }

    boolean claims(long rule, Target other) {
        for (int i = 0; i < claims.size(); i += 2) {
            long claimed = claims.getLong(i + 1);
            if (claims.getLong(i) == rule && (claimed == other.track() || claimed == other.former)) {
                return true;
            }
        }
        return false;
    }

    void write(ByteWriter out) {
        pose.write(out);
        out.putVarint(former);
        write(rules, out);
        write(claims, out);
    }

    private static void write(LongList values, ByteWriter out) {
        out.putVarint(values.size());
        values.forEach((long value) -> out.putLong(value));
    }

    static Target read(ByteReader in, int shard, long nowMs) {
        return of(Pose.read(in), shard, nowMs, in.getVarint(), readList(in), readList(in));
    }

    private static LongList readList(ByteReader in) {
        var values = new long[in.getCount()];
        Arrays.setAll(values, _ -> in.getLong());
        return LongArrayList.wrap(values);
    }
}
