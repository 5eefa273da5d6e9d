package harborwatch.history.archive;

import com.github.luben.zstd.Zstd;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.zip.CRC32C;

/** A stretch of an object, compressed by itself. Whatever refers to it has its checksum, so no other bytes pass for it. */
public record Piece(String object, long offset, int length, int checksum) {
    private static final int LEVEL = 1;

    static byte[] compress(byte[] content) {
        return Zstd.compress(content, LEVEL);
    }

    static byte[] expand(byte[] compressed) {
        return Zstd.decompress(compressed, (int) Zstd.getFrameContentSize(compressed));
    }

    static int checksumOf(byte[] bytes) {
        var sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }

    byte[] readFrom(ObjectStore store) {
        byte[] compressed = store.read(object, offset, length);
        if (compressed.length != length || checksumOf(compressed) != checksum) {
            throw ArchiveException.damaged(object);
        }
        return expand(compressed);
    }

    void write(ByteWriter out) {
        writeWithoutName(out.putString(object));
    }

    void writeWithoutName(ByteWriter out) {
        out.putVarint(offset).putVarint(length).putInt(checksum);
    }

    static Piece read(ByteReader in) {
        return read(in.getString(), in);
    }

    static Piece read(String object, ByteReader in) {
        return new Piece(object, in.getVarint(), in.getVarintAsInt(), in.getInt());
    }
}
