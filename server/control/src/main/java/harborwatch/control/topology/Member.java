package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * A node of the cluster, and where to reach it.
 *
 * @param zone nodes that may fail together share one
 * @param url where clients reach it
 * @param peers the {@code host:port} of its links to other nodes
 */
public record Member(int id, String zone, String url, String peers) {
    /** The last field was the address of the node's logs, up to 0.5.0. */
    public void write(ByteWriter out) {
        out.putVarint(id).putString(zone).putString(url).putString(peers).putString("");
    }

    public static Member read(ByteReader in) {
        var member = new Member(in.getVarintAsInt(), in.getString(), in.getString(), in.getString());
        in.getString();
        return member;
    }
}
