package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * Something that a backup copies, in parts of a few megabytes: a segment of observations, a shard's minute of trails,
 * or a table.
 *
 * @param id its kind and numbers, joined by hyphens. It is never used for anything else, and sorts by time within a kind.
 * @param version changes with its content
 * @param asOf the sequence that a replica must have reached to hold that version
 */
public record BackupItem(String id, String version, int parts, long asOf) {
    void write(ByteWriter out) {
        out.putString(id).putString(version).putVarint(parts).putVarint(asOf);
    }

    static BackupItem read(ByteReader in) {
        return new BackupItem(in.getString(), in.getString(), in.getVarintAsInt(), in.getVarint());
    }

    /** An id has the kind, a time, the shard and then any other numbers. */
    long number(int place) {
        return Long.parseLong(id.split("-", -1)[place]);
    }
}
