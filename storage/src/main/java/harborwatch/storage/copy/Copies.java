package harborwatch.storage.copy;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.ratis.thirdparty.com.google.protobuf.Empty;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Copies checkpoints between nodes. The receiver pulls a chunk at a time, so a slow one holds up nothing. */
public final class Copies {
    private static final int VERSION = 1;
    private static final int CHUNK_BYTES = 2 << 20;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    private final Links links;

    public Copies(Links links) {
        this.links = links;
    }

    /** Makes a checkpoint as of at least this index, and lists its files. */
    public static MessageLite answerBegin(Exports exports, long leastIndex) throws IOException {
        Exports.Export export = exports.begin(leastIndex);
        ByteWriter out = new ByteWriter()
                .putByte(VERSION)
                .putLong(export.id())
                .putVarint(export.files().size());
        for (Path file : export.files()) {
            out.putString(file.getFileName().toString()).putLong(Files.size(file));
        }
        return Request.bytes(out.view());
    }

    public static MessageLite answerRead(Exports exports, long id, ByteBuffer request) throws IOException {
        ByteReader in = new ByteReader(request).expectVersion("checkpoint copy", VERSION);
        return Request.bytes(ByteBuffer.wrap(exports.read(id, in.getInt(), in.getLong(), CHUNK_BYTES)));
    }

    /** Fills a folder, durably, with a node's checkpoint as of at least this index. Returns the bytes copied. */
    public long fetch(int node, int group, long leastIndex, Path into, BooleanSupplier wanted) throws IOException {
        DurableFiles.delete(into);
        Files.createDirectories(into);
        Request begin = new Request(Request.Kind.COPY_BEGIN, group, leastIndex, Empty.getDefaultInstance());
        ByteReader files =
                new ByteReader(links.call(node, begin, PATIENCE).bytes()).expectVersion("checkpoint copy", VERSION);
        long id = files.getLong();
        long total = 0;
        for (int number = 0, count = files.getCount(); number < count; number++) {
            String name = files.getString();
            long size = files.getLong();
            if (!FILE_NAME.matcher(name).matches()) {
                throw new IOException("node " + node + " offered a file named " + name);
            }
            try (FileOutputStream file = new FileOutputStream(into.resolve(name).toFile())) {
                for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
                    if (!wanted.getAsBoolean()) {
                        throw new IOException("the copy is no longer wanted");
                    }
                    ByteWriter where =
                            new ByteWriter(16).putByte(VERSION).putInt(number).putLong(offset);
                    Request read = new Request(Request.Kind.COPY_READ, group, id, Request.bytes(where.view()));
                    ByteBuffer chunk = links.call(node, read, PATIENCE).bytes();
                    while (chunk.hasRemaining()) {
                        file.getChannel().write(chunk);
                    }
                    // One great fsync at the end would hold up the logs' own.
                    file.getChannel().force(false);
                }
            }
            total += size;
        }
        DurableFiles.sync(into);
        return total;
    }
}
