package harborwatch.history.archive;

import com.google.common.hash.Hashing;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds one object in memory. See {@link Pack}. */
public final class PackWriter {
    private static final int KEYS_PER_PAGE = 1_024;

    private final ByteWriter bytes = new ByteWriter();
    private final List<Pack.Block> blocks = new ArrayList<>();
    /** Keys and values in turn. */
    private final Map<Index, LongArrayList> pairs = new EnumMap<>(Index.class);

    private long rawBytes;

    public int nextBlock() {
        return blocks.size();
    }

    public void addBlock(ByteWriter content, Footprint footprint, Period span, boolean hasEmergency) {
        footprint.squares.forEach(square -> index(Index.SQUARE, square, nextBlock()));
        rawBytes += content.size();
        blocks.add(new Pack.Block(append(content.toBytes()), footprint.box(), span, hasEmergency));
    }

    public void index(Index index, long key, long value) {
        LongArrayList ofIndex = pairsOf(index);
        int end = ofIndex.size();
        if (end == 0 || ofIndex.getLong(end - 2) != key || ofIndex.getLong(end - 1) != value) {
            ofIndex.add(key);
            ofIndex.add(value);
        }
    }

    /** Of the blocks, before compression. */
    long rawBytes() {
        return rawBytes;
    }

    Optional<Period> span() {
        return blocks.stream().map(Pack.Block::span).reduce(Period::spanning);
    }

    /** Returns the head. */
    Piece upload(ObjectStore store, String prefix) {
        return upload(
                store,
                prefix,
                new Pack(
                        blocks,
                        Arrays.stream(Index.values()).map(this::appendPages).toList(),
                        false)::write);
    }

    /** Ends the object with a piece, which it returns. The name ends in a hash of the content. */
    Piece upload(ObjectStore store, String prefix, Consumer<ByteWriter> last) {
        Piece piece = append(ByteWriter.bytesOf(last));
        byte[] content = bytes.toBytes();
        String name = prefix + Hashing.murmur3_128().hashBytes(content);
        store.create(name, content);
        return new Piece(name, piece.offset(), piece.length(), piece.checksum());
    }

    private LongArrayList pairsOf(Index index) {
        return pairs.computeIfAbsent(index, _ -> new LongArrayList());
    }

    private List<Piece> appendPages(Index index) {
        LongArrayList all = pairsOf(index);
        int count = Math.ceilDiv(all.size() / 2, KEYS_PER_PAGE);
        List<LongArrayList> keys =
                Stream.generate(LongArrayList::new).limit(count).toList();
        List<LongArrayList> values =
                Stream.generate(LongArrayList::new).limit(count).toList();
        for (int at = 0; at < all.size(); at += 2) {
            int page = Pack.pageOf(all.getLong(at), count);
            keys.get(page).add(all.getLong(at));
            values.get(page).add(all.getLong(at + 1));
        }
        return IntStream.range(0, count)
                .mapToObj(page ->
                        new Page(keys.get(page).toLongArray(), values.get(page).toLongArray()))
                .map(page -> append(ByteWriter.bytesOf(page::write)))
                .toList();
    }

    private Piece append(byte[] content) {
        byte[] compressed = Piece.compress(content);
        var piece = new Piece("", bytes.size(), compressed.length, Piece.checksumOf(compressed));
        bytes.putBytes(compressed, compressed.length);
        return piece;
    }
}
