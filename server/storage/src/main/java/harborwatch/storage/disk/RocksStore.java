package harborwatch.storage.disk;

import harborwatch.stream.log.KeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's RocksDB. It has no write-ahead log: each checkpoint flushes it, and the replicated log has the rest.
 *
 * <p>RocksDB takes a manifest that has lost its end for a torn write, and opens an earlier state without a word. So each
 * flush ends by storing the count of writes that it covered, in a family of its own. That <i>proof</i> is the last
 * thing in the manifest, and is there only if all before it is.
 */
public final class RocksStore implements KeyValueStore, Closeable {
    static {
        try {
            // The launcher's library path has it, and then no temporary folder need be writable.
            System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
            RocksDB.loadLibrary();
        } catch (UnsatisfiedLinkError _) {
            unpackLibrary();
        }
    }

    /** Into a folder of our own, and deleted once loaded, or each killed node would leave 17 MB behind. */
    private static void unpackLibrary() {
        try {
            Path unpacked = Files.createTempDirectory("harbor-watch-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
            RocksDB.loadLibrary();
            DurableFiles.delete(unpacked);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final Logger log = LoggerFactory.getLogger(RocksStore.class);
    private static final Cache BLOCKS = new LRUCache(32 << 20);
    /** For all of a node's stores. Past it, the store that writes next is flushed; none is made to wait. */
    static final long MEMTABLE_BYTES = 192 << 20;

    private static final WriteOptions UNLOGGED = new WriteOptions().setDisableWAL(true);
    private static final FlushOptions WAIT = new FlushOptions().setWaitForFlush(true);
    private static final Duration RETRY_WHEN_FULL = Duration.ofMillis(200);
    private static final DBOptions OPTIONS = new DBOptions()
            .setCreateMissingColumnFamilies(true)
            // The cache only counts. The stores' own would have its blocks pushed out.
            .setWriteBufferManager(new WriteBufferManager(MEMTABLE_BYTES, new LRUCache(MEMTABLE_BYTES)))
            .setBytesPerSync(1 << 20)
            // Reserving room ahead would scatter files less (not measured), but they would take more than they
            // hold, which DiskRoom counts as a filling disk. Turn it on if scans suffer from scattered files. See
            // journal/append-cost.md.
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            // History keeps adding files, and a node may have dozens of stores.
            .setMaxOpenFiles(64)
            .setMaxManifestFileSize(8 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0);
    private static final int GENERAL = 0;
    private static final int SERIES = 1;
    private static final int PROOF = 2;
    private static final byte[] PROOF_KEY = {0};

    /** Checkpoints up to 0.6.0 hold RocksDB's sequence number, which has 56 bits. Counts begin above any of those. */
    private static final long FIRST_COUNT = 1L << 56;

    private static final List<ColumnFamilyDescriptor> FAMILIES = List.of(
            new ColumnFamilyDescriptor(
                    RocksDB.DEFAULT_COLUMN_FAMILY,
                    familyOptions()
                            .setCompressionType(CompressionType.LZ4_COMPRESSION)
                            .setTableFormatConfig(
                                    tableConfig().setBlockCache(BLOCKS).setBlockSize(32 << 10))),
            // These files never overlap, so a compaction only moves them out of level 0, after which they can be
            // dropped.
            new ColumnFamilyDescriptor(
                    "series".getBytes(StandardCharsets.UTF_8),
                    familyOptions()
                            // Observations are packed already. Turn LZ4 on if a series ever holds text or fixed-width
                            // rows. See journal/stored-observations.md.
                            .setCompressionType(CompressionType.NO_COMPRESSION)
                            .setLevel0FileNumCompactionTrigger(1)
                            .setTableFormatConfig(tableConfig().setNoBlockCache(true))),
            new ColumnFamilyDescriptor(
                    "proof".getBytes(StandardCharsets.UTF_8),
                    familyOptions()
                            .setArenaBlockSize(4 << 10)
                            .setTableFormatConfig(tableConfig().setNoBlockCache(true))));

    /** Peers copy these files as they are, and an older library takes a newer format for damage. So it rises only with the level. */
    private static BlockBasedTableConfig tableConfig() {
        return new BlockBasedTableConfig().setFormatVersion(7);
    }

    private static ColumnFamilyOptions familyOptions() {
        return new ColumnFamilyOptions()
                .setWriteBufferSize(32 << 20)
                .setMaxWriteBufferNumber(3)
                // A slowed write would stall the machine's thread, which is worse than slow scans.
                .setLevel0SlowdownWritesTrigger(200)
                .setLevel0StopWritesTrigger(400);
    }

    private interface Use<T> {
        T apply(RocksDB db) throws RocksDBException;
    }

    private final Path folder;
    private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final Queue<List<byte[]>> seriesToDelete = new ConcurrentLinkedQueue<>();
    private final Queue<List<byte[]>> deletedSinceFlush = new ConcurrentLinkedQueue<>();
    private @Nullable RocksDB db;

    /** While it is closed for lack of room: see {@link Unflushed}. */
    private volatile byte @Nullable [] unflushed;

    private volatile @Nullable String damage;
    private volatile boolean waitsForRoom = true;
    private volatile boolean outOfRoom;
    private final AtomicLong writes = new AtomicLong();
    private final Object flushing = new Object();
    private volatile long provenWrites;

    RocksStore(Path folder) {
        this.folder = folder;
    }

    void create() throws IOException {
        openToWrite(true);
    }

    /**
     * Opens what is in the folder, which must hold at least so many writes.
     *
     * @throws DamageException only on proof: a held lock or a full disk says nothing about the files
     */
    void open(long leastWrites) throws IOException {
        requireManifest();
        List<ColumnFamilyHandle> present = new ArrayList<>();
        // A store that is opened for writing deletes the files that a damaged manifest no longer names.
        try (RocksDB unchanged = RocksDB.openReadOnly(OPTIONS, folder.toString(), familiesPresent(), present)) {
            if (writesShown(unchanged, present) < leastWrites) {
                throw new DamageException("the store is older than the checkpoint");
            }
            // RocksDB notices only in the few files that it opens at once.
            for (LiveFileMetaData file : unchanged.getLiveFilesMetaData()) {
                if (Files.size(Path.of(folder.toString(), file.fileName())) != file.size()) {
                    throw new DamageException("a file of the store has changed its length");
                }
            }
        } catch (NoSuchFileException e) {
            throw new DamageException("a file of the store is missing");
        } catch (RocksDBException e) {
            throw translate(e);
        }
        openToWrite(false);
    }

    private static long writesShown(RocksDB db, List<ColumnFamilyHandle> families) throws RocksDBException {
        byte[] proof = families.size() > PROOF ? db.get(families.get(PROOF), PROOF_KEY) : null;
        return proof == null
                ? db.getLatestSequenceNumber()
                : ByteBuffer.wrap(proof).getLong();
    }

    /** The stores of earlier releases lack the later families. */
    private List<ColumnFamilyDescriptor> familiesPresent() throws RocksDBException {
        try (var options = new Options()) {
            int count = RocksDB.listColumnFamilies(options, folder.toString()).size();
            return FAMILIES.subList(0, Math.clamp(count, 1, FAMILIES.size()));
        }
    }

    /** RocksDB reports these two files' absence as it does any other failure. */
    private void requireManifest() throws IOException {
        try {
            String name = new String(DurableFiles.read(folder.resolve("CURRENT")), StandardCharsets.ISO_8859_1);
            if (!name.matches("MANIFEST-\\d+\n") || Files.size(folder.resolve(name.strip())) == 0) {
                throw new DamageException("the store's manifest is garbled");
            }
        } catch (NoSuchFileException e) {
            throw new DamageException("the store's manifest is missing");
        }
    }

    private void openToWrite(boolean create) throws IOException {
        // Through the file cache, a flush takes three times the CPU, and then holds up the logs' fsyncs.
        boolean direct = DirectFile.worksIn(Files.createDirectories(folder));
        lifetime.writeLock().lock();
        try (DBOptions options = new DBOptions(OPTIONS)) {
            options.setCreateIfMissing(create).setUseDirectIoForFlushAndCompaction(direct);
            db = RocksDB.open(options, folder.toString(), FAMILIES, families);
            provenWrites = writesShown(db, families);
            // The files may hold more than the last proof covered.
            writes.set(Math.max(FIRST_COUNT, provenWrites) + 1);
            damage = null;
        } catch (RocksDBException e) {
            throw translate(e);
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    private static IOException translate(RocksDBException e) {
        boolean corrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
        return corrupt || DamageException.isLostSector(e)
                ? new DamageException("the store is damaged: " + e.getMessage())
                : new IOException("the store failed: " + e.getMessage(), e);
    }

    /** Reads every block of a store that is not in use. */
    static void verify(Path folder, long writes) throws IOException {
        try (RocksStore store = new RocksStore(folder)) {
            store.open(writes);
            store.use(db -> {
                db.verifyChecksum();
                return db;
            });
        }
    }

    /** Visits what can be read of the series of a store that is not in use, without changing a file. */
    static void readSeries(Path folder, long leastWrites, BiConsumer<byte[], byte[]> visitor) throws IOException {
        List<ColumnFamilyHandle> present = new ArrayList<>();
        try (RocksDB db =
                RocksDB.openReadOnly(OPTIONS, folder.toString(), new RocksStore(folder).familiesPresent(), present)) {
            if (present.size() > SERIES) {
                try (RocksIterator keys = db.newIterator(present.get(SERIES))) {
                    for (keys.seekToFirst(); keys.isValid(); keys.next()) {
                        visitor.accept(keys.key(), keys.value());
                    }
                    keys.status();
                }
            }
            if (writesShown(db, present) < leastWrites) {
                throw new DamageException("the store is older than the checkpoint");
            }
        } catch (RocksDBException e) {
            throw translate(e);
        }
    }

    /** What was found wrong, if anything. A damaged store takes no writes, answers no scan and must be replaced. */
    public @Nullable String damage() {
        return damage;
    }

    @Override
    public void markDamaged(String why) {
        damage = why;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        put(GENERAL, key, ByteBuffer.wrap(value));
    }

    @Override
    public void putAll(List<Map.Entry<byte[], byte[]>> entries) {
        write(db -> {
            try (var batch = new WriteBatch()) {
                for (Map.Entry<byte[], byte[]> entry : entries) {
                    batch.put(entry.getKey(), entry.getValue());
                }
                db.write(UNLOGGED, batch);
            }
            return db;
        });
    }

    private void put(int family, byte[] key, ByteBuffer value) {
        write(db -> {
            int from = value.arrayOffset() + value.position();
            db.put(families.get(family), UNLOGGED, key, 0, key.length, value.array(), from, value.remaining());
            return db;
        });
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            write(db -> {
                db.deleteRange(UNLOGGED, from, to);
                deletedSinceFlush.add(List.of(from, to));
                return db;
            });
        }
    }

    /** After a flush has met a full disk, RocksDB takes no writes until it finds room again. */
    private void write(Use<RocksDB> write) {
        while (true) {
            try {
                if (unflushed != null && damage == null) {
                    reopen();
                }
                use(write);
                writes.incrementAndGet();
                outOfRoom = false;
                return;
            } catch (DamageException e) {
                outOfRoom = false;
                // The copy that replaces this store will hold the write.
                return;
            } catch (IOException e) {
                if (!waitsForRoom || !mayPass(e)) {
                    throw new UncheckedIOException(e);
                }
                outOfRoom = true;
                LockSupport.parkNanos(RETRY_WHEN_FULL.toNanos());
            }
        }
    }

    /** RocksDB resumes by itself only after ENOSPC. It gives up at any other error, such as a quota's, and is then closed. */
    private boolean mayPass(IOException failure) {
        if (!(failure.getCause() instanceof RocksDBException cause)
                || cause.getStatus() == null
                || cause.getStatus().getCode() != Status.Code.IOError) {
            return unflushed != null || failure instanceof AwaitsReopening;
        }
        lifetime.writeLock().lock();
        try {
            if (db != null && cause.getStatus().getSubCode() != Status.SubCode.NoSpace) {
                log.warn("the store cannot be written, and waits folder={} cause=\"{}\"", folder, cause.getMessage());
                unflushed = Unflushed.of(db, families.subList(0, PROOF), deletedSinceFlush);
                closeDatabase();
            }
            return true;
        } catch (RocksDBException unreadable) {
            failure.addSuppressed(unreadable);
            return false;
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    /** No reader finds it open without what it held. */
    private void reopen() throws IOException {
        lifetime.writeLock().lock();
        try {
            byte[] held = unflushed;
            if (held != null) {
                long count = writes.get();
                try (var batch = new WriteBatch(held)) {
                    openToWrite(false);
                    use(db -> {
                        db.write(UNLOGGED, batch);
                        return db;
                    });
                    unflushed = null;
                } catch (IOException e) {
                    damage = e instanceof DamageException ? e.getMessage() : damage;
                    closeDatabase();
                    throw e;
                } finally {
                    writes.accumulateAndGet(count, Math::max);
                }
            }
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    /** Whether a write, and so the machine's thread, is waiting for room on the disk. */
    public boolean isOutOfRoom() {
        return outOfRoom;
    }

    /** From now on, a write to a full disk fails. */
    public void stopWaitingForRoom() {
        waitsForRoom = false;
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        scan(GENERAL, from, to, visitor);
    }

    private void scan(int family, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        try {
            use(db -> {
                try (Slice end = new Slice(to);
                        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
                        RocksIterator keys = db.newIterator(families.get(family), bounded)) {
                    keys.seek(from);
                    while (keys.isValid() && visitor.test(keys.key(), keys.value())) {
                        keys.next();
                    }
                    keys.status();
                    return db;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long bytesOnDisk() {
        return bytesOnDisk(GENERAL);
    }

    @Override
    public KeyValueStore series() {
        return new Series();
    }

    private long bytesOnDisk(int family) {
        try {
            return use(db -> db.getLongProperty(families.get(family), "rocksdb.live-sst-files-size"));
        } catch (IOException e) {
            return 0;
        }
    }

    /** A count that grows with each write and survives a copy. */
    public long writes() throws IOException {
        return use(_ -> writes.get());
    }

    /** Makes all writes so far durable. Writes carry on meanwhile. */
    void flush() throws IOException {
        try {
            flushOnce();
        } catch (IOException e) {
            // RocksDB repeats an old error until it is opened again, and no write may come to do that.
            if (damage != null || !mayPass(e)) {
                throw e;
            }
            reopen();
            flushOnce();
        }
    }

    private void flushOnce() throws IOException {
        synchronized (flushing) {
            use(db -> {
                List<List<byte[]>> ranges = List.copyOf(seriesToDelete);
                List<List<byte[]>> deleted = List.copyOf(deletedSinceFlush);
                long covered = writes.get();
                if (covered > provenWrites) {
                    db.flush(WAIT, families.subList(0, PROOF));
                    db.put(
                            families.get(PROOF),
                            UNLOGGED,
                            PROOF_KEY,
                            ByteBuffer.allocate(Long.BYTES).putLong(covered).array());
                    db.flush(WAIT, families.get(PROOF));
                    provenWrites = covered;
                    deleted.forEach(deletedSinceFlush::remove);
                }
                for (List<byte[]> range : ranges) {
                    db.deleteFilesInRanges(families.get(SERIES), range, false);
                    seriesToDelete.remove(range);
                }
                return db;
            });
        }
    }

    /** Fills a new folder with hard links to all writes so far. */
    void linkInto(Path copy) throws IOException {
        flush();
        use(db -> {
            try (var links = org.rocksdb.Checkpoint.create(db)) {
                links.createCheckpoint(copy.toString());
                return db;
            }
        });
    }

    /** Another thread may have reopened the store by the time that this is caught. */
    private static final class AwaitsReopening extends IOException {
        private static final long serialVersionUID = 1;

        AwaitsReopening() {
            super("the store is closed until it can be written");
        }
    }

    private <T> T use(Use<T> use) throws IOException {
        lifetime.readLock().lock();
        try {
            String known = damage;
            if (known != null) {
                throw new DamageException(known);
            }
            if (db == null) {
                throw unflushed == null ? new IOException("the store is closed") : new AwaitsReopening();
            }
            return use.apply(db);
        } catch (RocksDBException e) {
            IOException failure = translate(e);
            if (failure instanceof DamageException) {
                damage = failure.getMessage();
            }
            throw failure;
        } finally {
            lifetime.readLock().unlock();
        }
    }

    @Override
    public void close() {
        lifetime.writeLock().lock();
        try {
            seriesToDelete.clear();
            deletedSinceFlush.clear();
            unflushed = null;
            closeDatabase();
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    private void closeDatabase() {
        if (db != null) {
            families.clear();
            db.close();
            db = null;
        }
    }

    private final class Series implements KeyValueStore {
        @Override
        public void put(byte[] key, byte[] value) {
            put(key, ByteBuffer.wrap(value));
        }

        @Override
        public void put(byte[] key, ByteBuffer value) {
            RocksStore.this.put(SERIES, key, value);
        }

        /** Drops whole files, at the next flush. A tombstone would overlap all that is kept, and have it rewritten. */
        @Override
        public void deleteRange(byte[] from, byte[] to) {
            seriesToDelete.add(List.of(from, to));
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            RocksStore.this.scan(SERIES, from, to, visitor);
        }

        @Override
        public long bytesOnDisk() {
            return RocksStore.this.bytesOnDisk(SERIES);
        }

        @Override
        public void markDamaged(String why) {
            RocksStore.this.markDamaged(why);
        }
    }
}
