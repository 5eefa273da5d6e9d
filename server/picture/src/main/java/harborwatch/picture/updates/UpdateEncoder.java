package harborwatch.picture.updates;

import harborwatch.model.JsonBytes;
import harborwatch.model.Lineage;
import harborwatch.model.Names;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateJson;
import harborwatch.stream.commit.Commit;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.stream.Collectors;

/**
 * Encodes each commit once for all the subscribers that keep up, and once for those that fell behind together. Of those, the
 * first does the work, so the others gain on it and stay with it.
 */
final class UpdateEncoder {
    private static final long CACHE_BYTES = 8 << 20;
    /** About 2 s of a coast in JSON. Kept always, it would lengthen every collection. */
    private static final long CACHE_BYTES_FOR_STRAGGLERS = 96 << 20;

    private static final byte[] CURSOR = JsonBytes.literal("{\"cursor\":");
    private static final byte[] LOG_TIME = JsonBytes.literal(",\"log_time\":");
    private static final byte[] BEHIND = JsonBytes.literal(",\"behind_ms\":");
    private static final byte[] MISSING = JsonBytes.literal(",\"missing_shards\":");
    private static final long LEAST_TOLD_LAG_MS = 1_000;
    private static final ByteBuffer NO_LINEAGE = new Lineage().encode();

    private record Key(int shard, long sequence, boolean binary, int version, boolean lineage) {}

    private final Names names;
    private final CatchUpTurns turns;
    private final JsonBytes json = new JsonBytes();
    private final TrackRows unpacked = new TrackRows();
    private final LinkedHashMap<Key, byte[]> recent = new LinkedHashMap<>();
    private long recentBytes;

    UpdateEncoder(Names names, CatchUpTurns turns) {
        this.turns = turns;
        this.names = names;
    }

    /** Only between rounds, so that in a round however long, every stream finds what the first has encoded. */
    void trim() {
        long most = turns.behind() > 1 ? CACHE_BYTES_FOR_STRAGGLERS : CACHE_BYTES;
        while (recentBytes > most) {
            recentBytes -= recent.pollFirstEntry().getValue().length;
        }
    }

    byte[] updates(Batch batch, UpdateQuery query) {
        if (batch.instead() != null) {
            return encode(batch.instead(), query);
        }
        Commit commit = batch.commit();
        var key =
                new Key(commit.shard(), commit.position().sequence(), query.binary(), query.version(), query.lineage());
        byte[] bytes = recent.get(key);
        if (bytes == null) {
            bytes = encode(commit, query);
            recent.put(key, bytes);
            recentBytes += bytes.length;
        }
        return bytes;
    }

    byte[] cursor(Cursor cursor, long behindMs, UpdateQuery query) {
        if (query.binary()) {
            return new UpdateFrame.Cursor(cursor.text(), cursor.logTime()).toBytes(query.version());
        }
        json.put(CURSOR).putString(cursor.text()).put(LOG_TIME).putNumber(cursor.logTime());
        if (behindMs >= LEAST_TOLD_LAG_MS) {
            json.put(BEHIND).putNumber(behindMs);
        }
        if (!cursor.joins().isEmpty()) {
            String shards =
                    cursor.joins().keySet().stream().map(String::valueOf).collect(Collectors.joining(",", "[", "]"));
            json.put(MISSING).put(JsonBytes.literal(shards));
        }
        return json.put('}').put('\n').take();
    }

    private byte[] encode(UpdateFrame.Updates updates, UpdateQuery query) {
        if (query.binary()) {
            Lineage lineage = query.lineage() ? updates.lineage() : new Lineage();
            return new UpdateFrame.Updates(
                            updates.shard(), updates.epoch(), updates.tracks(), lineage, updates.committedEpoch())
                    .toBytes(query.version());
        }
        Lineage lineage = query.lineage() ? updates.lineage() : null;
        UpdateJson.writeLines(
                json, updates.tracks(), lineage, updates.shard(), updates.epoch(), updates.committedEpoch(), names);
        return json.take();
    }

    private byte[] encode(Commit commit, UpdateQuery query) {
        if (query.binary()) {
            ByteBuffer encoded = query.lineage() ? commit.encodedLineage() : NO_LINEAGE;
            return UpdateFrame.Updates.toBytes(query.version(), commit.shard(), commit.epoch(), commit.rows(), encoded);
        }
        Lineage lineage = query.lineage() ? commit.lineage() : null;
        UpdateJson.writeLines(json, commit.rows().unpackInto(unpacked), lineage, commit.shard(), commit.epoch(), names);
        return json.take();
    }
}
