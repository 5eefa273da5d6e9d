package harborwatch.storage.link;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A question from one replica of a log to another.
 *
 * @param argument a number whose meaning depends on the kind
 * @param body in parts, which arrive joined
 */
public record Request(Kind kind, int group, long argument, List<ByteBuffer> body) {
    /** The ordinals are sent. */
    public enum Kind {
        APPEND,
        VOTE,
        LEAD,
        TAKEOVER,
        FITNESS,
        REPORT,
        COPY_BEGIN,
        COPY_READ,
        EXTEND
    }

    public Request(Kind kind, int group, long argument, MessageLite body) {
        this(kind, group, argument, List.of(bytes(body)));
    }

    /** A request as it arrives. Its link stays open for as long as the sender lives and has use for it. */
    public record Incoming(int from, Kind kind, int group, long argument, Body body, Link link) {}

    /** A request's or an answer's bytes. What is made from them shares them. */
    public record Body(byte[] encoded) {
        public <T> T as(Parser<T> parser) throws IOException {
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(encoded).newCodedInput();
            in.enableAliasing(true);
            return parser.parseFrom(in);
        }

        public ByteBuffer bytes() {
            return ByteBuffer.wrap(encoded);
        }
    }

    public static ByteBuffer bytes(MessageLite message) {
        return ByteBuffer.wrap(message.toByteArray());
    }
}
