package harborwatch.node.link;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * One unit on a link, after its length.
 *
 * @param request pairs a reply or a failure with its request
 */
record Frame(Kind kind, long request, String channel, ByteBuffer body) {
    static final int MAX_BYTES = 128 << 20;
    static final Frame PING = new Frame(Kind.PING, 0, "", ByteBuffer.allocate(0));

    static final Frame SHUT_OUT = new Frame(Kind.SHUT_OUT, 0, "", ByteBuffer.allocate(0));

    private static final int VERSION = 1;

    /** The ordinals are sent. */
    enum Kind {
        /** Opens a link. The channel is the dialler's own address, and the request is the lane. */
        HELLO,
        PING,
        MESSAGE,
        REQUEST,
        REPLY,
        /** The channel is the reason. */
        FAILURE,
        /** Tells the dialler that it was removed from the cluster. */
        SHUT_OUT
    }

    /** The body's position is the frame's own, since it is read later, on another thread. */
    Frame {
        body = body.slice();
    }

    static Frame failure(long request, Throwable failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        return new Frame(Kind.FAILURE, request, reason, ByteBuffer.allocate(0));
    }

    /** A little more than {@link #writeTo} writes, as a rule. */
    int roughBytes() {
        return 32 + channel.length() + body.remaining();
    }

    void writeTo(ByteBuf out) {
        byte[] header = new ByteWriter(48)
                .putByte(VERSION)
                .putByte(kind.ordinal())
                .putVarint(request)
                .putString(channel)
                .toBytes();
        out.writeInt(header.length + body.remaining()).writeBytes(header).writeBytes(body.duplicate());
    }

    static Frame decode(byte[] bytes) {
        var in = new ByteReader(bytes).expectVersion("a peer's frame", VERSION);
        return new Frame(Kind.values()[in.getByte()], in.getVarint(), in.getString(), in.take(in.remaining()));
    }
}
