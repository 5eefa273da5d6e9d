package harborwatch.storage.disk;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/** Rescues what a RocksDB holds only in memory. After most failures of a flush it takes no write until it is opened again. */
final class Unflushed {
    private Unflushed() {}

    /**
     * The bytes of a batch that brings the files to the present state.
     *
     * @param deleted the first family's ranges that were deleted since the last flush, or before it
     */
    static byte[] of(RocksDB db, List<ColumnFamilyHandle> families, Collection<List<byte[]>> deleted)
            throws RocksDBException {
        try (var batch = new WriteBatch();
                ReadOptions inMemory = new ReadOptions().setReadTier(ReadTier.MEMTABLE_TIER)) {
            for (List<byte[]> range : deleted) {
                batch.deleteRange(range.getFirst(), range.getLast());
                try (RocksIterator keys = db.newIterator()) {
                    keys.seek(range.getFirst());
                    for (; keys.isValid() && Arrays.compareUnsigned(keys.key(), range.getLast()) < 0; keys.next()) {
                        batch.put(keys.key(), keys.value());
                    }
                    keys.status();
                }
            }
            for (ColumnFamilyHandle family : families) {
                try (RocksIterator keys = db.newIterator(family, inMemory)) {
                    for (keys.seekToFirst(); keys.isValid(); keys.next()) {
                        batch.put(family, keys.key(), keys.value());
                    }
                    keys.status();
                }
            }
            return batch.data();
        }
    }
}
