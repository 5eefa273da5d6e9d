package harborwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import harborwatch.services.Spool;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file on this node's disk for each row. */
record SpoolFolder(Path folder) implements Spool {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFolder.class);
    private static final String SUFFIX = ".deed";
    private static final int CHECKSUM_CHARS = 8;

    /** On a failing disk the work goes ahead all the same. */
    @Override
    public void put(String id, String row) {
        try {
            DurableFiles.createFolder(folder);
            DurableFiles.write(folder.resolve(id + SUFFIX), (checksumOf(row) + row).getBytes(UTF_8));
        } catch (IOException e) {
            warn(e);
        }
    }

    @Override
    public void remove(String id) {
        try {
            Files.deleteIfExists(folder.resolve(id + SUFFIX));
        } catch (IOException e) {
            warn(e);
        }
    }

    /** A damaged file is passed over, and stays. */
    @Override
    public Map<String, String> some(int most) {
        var rows = new TreeMap<String, String>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
            for (Iterator<Path> each = files.iterator(); each.hasNext() && rows.size() < most; ) {
                readInto(rows, each.next());
            }
        } catch (NoSuchFileException _) {
            // Nothing has ever had to wait.
        } catch (IOException e) {
            warn(e);
        }
        return rows;
    }

    private static void readInto(Map<String, String> rows, Path file) {
        try {
            String text = new String(DurableFiles.read(file), UTF_8);
            String row = text.substring(Math.min(CHECKSUM_CHARS, text.length()));
            if (!text.equals(checksumOf(row) + row)) {
                throw new IOException(file + " is damaged");
            }
            rows.put(MoreFiles.getNameWithoutExtension(file), row);
        } catch (IOException e) {
            warn(e);
        }
    }

    private static String checksumOf(String row) {
        return Hashing.crc32c().hashString(row, UTF_8).toString();
    }

    private static void warn(IOException e) {
        LOG.warn("deed-spool-failed reason=\"{}\"", e.toString());
    }
}
