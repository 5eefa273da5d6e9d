package harborwatch.node.gossip;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One message of gossip.
 *
 * @param wantsReply the sender is not the receiver's neighbour, so it would hear nothing back
 * @param entries the sender's own heartbeat, then a few of other nodes
 * @param beats by node id, the number of the newest beat that the sender knows of: negated if that node seems down, and 0
 *     if unknown. Empty in a cluster so small that all are neighbours.
 */
record Digest(boolean wantsReply, ClockNews clock, List<Entry> entries, int[] beats) {
    private static final int VERSION = 2;

    /** A heartbeat stays encoded, since most that arrive are not news. */
    record Entry(int node, int beat, byte[] heartbeat) {
        private void write(ByteWriter out) {
            out.putVarint(node).putVarint(beat).putBlob(heartbeat);
        }

        private static Entry read(ByteReader in) {
            return new Entry(in.getVarintAsInt(), in.getVarintAsInt(), in.getBlob());
        }
    }

    Digest wantingReply() {
        return new Digest(true, clock, entries, beats);
    }

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putByte(wantsReply ? 1 : 0);
        clock.write(out);
        out.putList(entries, Entry::write);
        ByteBuffer numbers = ByteBuffer.allocate(beats.length * Integer.BYTES);
        numbers.asIntBuffer().put(beats);
        return out.putBytes(numbers).view();
    }

    static Digest decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("gossip", VERSION);
        boolean wantsReply = in.getByte() == 1;
        ClockNews clock = ClockNews.read(in);
        List<Entry> entries = in.getList(Entry::read);
        int[] beats = new int[in.remaining() / Integer.BYTES];
        in.take(in.remaining()).slice().asIntBuffer().get(beats);
        return new Digest(wantsReply, clock, entries, beats);
    }
}
