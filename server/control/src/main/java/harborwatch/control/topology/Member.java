package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * A node of the cluster, and where to reach it.
 *
 * @param zone nodes that may fail together share one
 * @param url where clients reach it
 * @param peers the {@code host:port} of its links to other nodes
 * @param log the {@code host:port} of its log server
 */
public record Member(int id, String zone, String url, String peers, String log) {
    public void write(ByteWriter out) {
        out.putVarint(id).putString(zone).putString(url).putString(peers).putString(log);
    }

    public static Member read(ByteReader in) {
        return new Member(in.getVarintAsInt(), in.getString(), in.getString(), in.getString(), in.getString());
    }
}
