package harborwatch.storage.disk;

import harborwatch.stream.log.KeyValueStore;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/** A replica's RocksDB. It has no write-ahead log: each checkpoint flushes it, and the replicated log has the rest. */
public final class RocksStore implements KeyValueStore, Closeable {
    static {
        RocksDB.loadLibrary();
    }

    private static final Cache BLOCKS = new LRUCache(32 << 20);
    private static final WriteOptions UNLOGGED = new WriteOptions().setDisableWAL(true);
    private static final FlushOptions WAIT = new FlushOptions().setWaitForFlush(true);
    private static final Options OPTIONS = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(32 << 20)
            .setMaxWriteBufferNumber(3)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            // A slowed write would stall the machine's thread, which is worse than slow scans.
            .setLevel0SlowdownWritesTrigger(200)
            .setLevel0StopWritesTrigger(400)
            // History adds a file every 15 minutes, and all would otherwise stay open.
            .setMaxOpenFiles(256)
            .setMaxManifestFileSize(8 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setTableFormatConfig(
                    new BlockBasedTableConfig().setBlockCache(BLOCKS).setBlockSize(32 << 10));

    private interface Use<T> {
        T apply(RocksDB db) throws RocksDBException;
    }

    private final Path folder;
    private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
    private @Nullable RocksDB db;
    private volatile @Nullable String damage;

    RocksStore(Path folder) {
        this.folder = folder;
    }

    /** Opens what is in the folder, which must hold at least so many writes. */
    void open(long writes) throws IOException {
        lifetime.writeLock().lock();
        try {
            db = RocksDB.open(OPTIONS, folder.toString());
            damage = null;
            if (db.getLatestSequenceNumber() < writes) {
                close();
                throw new DamageException("the store is older than the checkpoint");
            }
            if (!hasWholeFiles(db)) {
                close();
                throw new DamageException("a file of the store is missing, or has changed its length");
            }
        } catch (RocksDBException e) {
            boolean full = e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace;
            throw full
                    ? new IOException(e.getMessage(), e)
                    : new DamageException("the store is damaged: " + e.getMessage());
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    /** RocksDB notices only in the few files that it opens at once. */
    private boolean hasWholeFiles(RocksDB opened) throws RocksDBException {
        opened.disableFileDeletions();
        try {
            return opened.getLiveFilesMetaData().stream()
                    .allMatch(file -> new File(folder.toFile(), file.fileName()).length() == file.size());
        } finally {
            opened.enableFileDeletions();
        }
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

    /** What was found wrong, if anything. A damaged store takes no writes, answers no scan and must be replaced. */
    public @Nullable String damage() {
        return damage;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(db -> {
            db.put(UNLOGGED, key, value);
            return db;
        });
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            write(db -> {
                db.deleteRange(UNLOGGED, from, to);
                return db;
            });
        }
    }

    private void write(Use<RocksDB> write) {
        try {
            use(write);
        } catch (DamageException e) {
            // The copy that replaces this store will hold the write.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        try {
            use(db -> {
                try (Slice end = new Slice(to);
                        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
                        RocksIterator keys = db.newIterator(bounded)) {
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
        try {
            return use(db -> db.getLongProperty("rocksdb.live-sst-files-size"));
        } catch (IOException e) {
            return 0;
        }
    }

    /** A count that grows with each write and survives a copy. */
    public long writes() throws IOException {
        return use(RocksDB::getLatestSequenceNumber);
    }

    /** Makes all writes so far durable. Writes carry on meanwhile. */
    void flush() throws IOException {
        use(db -> {
            db.flush(WAIT);
            return db;
        });
    }

    /** Fills a new folder with hard links to all writes so far. */
    void linkInto(Path copy) throws IOException {
        use(db -> {
            try (var links = org.rocksdb.Checkpoint.create(db)) {
                db.flush(WAIT);
                links.createCheckpoint(copy.toString());
                return db;
            }
        });
    }

    private <T> T use(Use<T> use) throws IOException {
        lifetime.readLock().lock();
        try {
            String known = damage;
            if (known != null) {
                throw new DamageException(known);
            }
            if (db == null) {
                throw new IOException("the store is closed");
            }
            return use.apply(db);
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
                String found = "the store is damaged: " + e.getMessage();
                damage = found;
                throw new DamageException(found);
            }
            throw new IOException("the store failed: " + e.getMessage(), e);
        } finally {
            lifetime.readLock().unlock();
        }
    }

    @Override
    public void close() {
        lifetime.writeLock().lock();
        try {
            if (db != null) {
                db.close();
                db = null;
            }
        } finally {
            lifetime.writeLock().unlock();
        }
    }
}
