package harborwatch.storage.driver;

import harborwatch.raft.Entry;
import harborwatch.raft.Raft;
import harborwatch.raft.Read;
import harborwatch.storage.disk.DamageException;
import harborwatch.storage.disk.LogFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a running replica's entries, from memory or else from the disk. Any thread may, and it blocks. */
public final class Entries {
    private static final Logger logger = LoggerFactory.getLogger(Entries.class);

    private final int group;
    private final ReplicaFolder folder;
    private final LogFiles files;
    private final RunningLog log;

    Entries(int group, ReplicaFolder folder, LogFiles files, RunningLog log) {
        this.group = group;
        this.folder = folder;
        this.files = files;
        this.log = log;
    }

    /** See {@link LogReader#read}. */
    public List<LogReader.Entry> read(long fromIndex, int maxBytes) throws IOException {
        List<LogReader.Entry> entries = new ArrayList<>();
        long last = log.ask(Raft::commitIndex);
        long index = Math.max(0, fromIndex);
        while (index <= last && isAmidPieces(index)) {
            index--;
        }
        var pieces = new Pieces();
        long bytes = 0;
        while (index <= last && (bytes < maxBytes || entries.isEmpty())) {
            for (Entry stored : committed(index, last, maxBytes - bytes)) {
                index++;
                LogReader.Entry entry = stored instanceof Entry.Data piece ? pieces.add(piece) : null;
                if (entry != null && entry.index() >= fromIndex && (bytes < maxBytes || entries.isEmpty())) {
                    entries.add(entry);
                    bytes += entry.bytes().remaining();
                }
            }
        }
        return entries;
    }

    /** Each term begins with a membership entry, and no entry's pieces go on past that. */
    private boolean isAmidPieces(long index) throws IOException {
        Entry entry = committed(index, index, 1).getFirst();
        if (entry instanceof Entry.Data piece) {
            return !Pieces.isFirst(piece);
        }
        return index > files.startIndex()
                && committed(index - 1, index - 1, 1).getFirst().term() == entry.term();
    }

    /** At least one entry. */
    List<Entry> committed(long first, long last, long maxBytes) throws IOException {
        Entry atHand = log.ask(raft -> raft.entry(first));
        return atHand != null ? List.of(atHand) : fromDisk(first, last, maxBytes);
    }

    /** None if they cannot be read, and Raft then asks again. */
    List<Entry> forAFollower(Read read) {
        try {
            return fromDisk(read.first(), read.last(), read.maxBytes());
        } catch (IOException e) {
            // The follower says in its status that it gets nothing, and the leader resigns if it needs that one.
            logger.debug("entries could not be read group={} from={}", group, read.first(), e);
            return List.of();
        }
    }

    private List<Entry> fromDisk(long first, long last, long maxBytes) throws IOException {
        try {
            if (!log.isStopped() && first >= files.startIndex()) {
                return files.read(first, last, maxBytes);
            }
        } catch (DamageException | NoSuchFileException e) {
            onDamage(first, e);
        }
        throw log.isStopped()
                ? log.hasStopped()
                : new LogReader.CutException("log " + group + " no longer holds entry " + first);
    }

    /** A damaged file that the checkpoint covers is cut off with all before it, and peers serve its readers. */
    private void onDamage(long index, IOException damage) throws IOException {
        if (index < files.startIndex() || log.isStopped()) {
            return;
        }
        long fileEnd = files.endOfFileWith(index);
        if (fileEnd >= folder.checkpointEnd().index()) {
            // A later leader may have replaced an entry that was not committed, while it was being read.
            if (log.ask(raft -> index <= raft.commitIndex() || raft.status().leads())) {
                log.fail(damage);
            }
            throw damage;
        }
        logger.warn("cutting a damaged log file group={} to={} cause=\"{}\"", group, fileEnd, damage.getMessage());
        cut(fileEnd);
    }

    /** Deletes the files that end at or before this index, which the checkpoint must cover. */
    public void cut(long index) throws IOException {
        if (files.cut(index)) {
            log.step(raft -> raft.onCut(files.startIndex()));
        }
    }
}
