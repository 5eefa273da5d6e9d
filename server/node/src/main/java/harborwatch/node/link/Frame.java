package harborwatch.node.link;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/**
 * One unit on a link. Its length and its version come first in every release, so that each can name a mismatch.
 *
 * @param request pairs a reply or a failure with its request
 * @param parts of the body, which arrive joined
 */
record Frame(int version, Kind kind, long request, String channel, List<ByteBuffer> parts) {
    /** It stays as it is, or no release could run beside the one before. What nodes say changes with the cluster's level. */
    static final int VERSION = 6;

    static final int MAX_BYTES = 128 << 20;
    /** About what a frame costs beyond its body, in memory or on the wire. */
    static final int OVERHEAD_BYTES = 128;

    /** How many frames may be on their way in pieces at once. A piece's {@code request} is its stream. */
    static final int STREAMS_OF_PIECES = 3;

    static final Frame PING = new Frame(Kind.PING, 0, "");
    static final Frame SHUT_OUT = new Frame(Kind.SHUT_OUT, 0, "");
    static final Frame ID_TAKEN = new Frame(Kind.ID_TAKEN, 0, "");

    /** The ordinals are sent. */
    enum Kind {
        /** Opens a link, and is answered in kind. The channel is the sender's own address, the request the lane, and the body as {@link Doorkeeper#greeting} gives it. */
        HELLO,
        PING,
        MESSAGE,
        REQUEST,
        REPLY,
        /** The channel is the reason. */
        FAILURE,
        /** Tells the dialler that it was removed from the cluster. */
        SHUT_OUT,
        /** Tells the dialler that its id belongs to a node with another key. */
        ID_TAKEN,
        /** The next bytes of a frame that goes in pieces, so that others can pass it. 0.13.0 knows neither this nor those below. */
        PIECE,
        /** The asker no longer waits for the reply. */
        CANCEL,
        /** Goes with the heartbeats: see {@link Crawl}. The request is twice the lane, plus 1 for the connection that the sender dialled. */
        OVERDUE
    }

    /** The positions are the frame's own, since the parts are read later, perhaps on another thread. */
    Frame {
        var slices = new ByteBuffer[parts.size()];
        for (int i = 0; i < slices.length; i++) {
            slices[i] = parts.get(i).slice();
        }
        parts = List.of(slices);
    }

    Frame(Kind kind, long request, String channel, ByteBuffer... body) {
        this(VERSION, kind, request, channel, List.of(body));
    }

    static Frame failure(long request, Throwable failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        return new Frame(Kind.FAILURE, request, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    /** Of a frame that has arrived. */
    ByteBuffer body() {
        return parts.getFirst();
    }

    int bodyBytes() {
        int bytes = 0;
        for (ByteBuffer part : parts) {
            bytes += part.remaining();
        }
        return bytes;
    }

    /** Uses up the parts. */
    void moveTo(Queue<ByteBuffer> out) {
        ByteBuffer header = new ByteWriter(48)
                .putInt(0)
                .putByte(version)
                .putByte(kind.ordinal())
                .putVarint(request)
                .putString(channel)
                .view();
        out.add(header.duplicate().putInt(0, header.remaining() - Integer.BYTES + bodyBytes()));
        out.addAll(parts);
    }

    /** Any frame of another version is taken for a greeting, and read no further. */
    static Frame decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        int version = in.getByte();
        return version == VERSION
                ? new Frame(Kind.values()[in.getByte()], in.getVarint(), in.getString(), in.take(in.remaining()))
                : new Frame(version, Kind.HELLO, 0, "", List.of());
    }
}
