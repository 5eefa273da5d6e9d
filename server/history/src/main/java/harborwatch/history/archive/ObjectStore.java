package harborwatch.history.archive;

import harborwatch.model.FormatException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Named objects that never change. Thread-safe. Every call blocks, and throws {@link ArchiveException} if it fails. */
public interface ObjectStore {
    /** Durably, and all or nothing. False if the name is taken, and then nothing changes. */
    boolean create(String name, byte[] content);

    byte[] read(String name);

    /** Fewer bytes if the object ends sooner. */
    byte[] read(String name, long offset, int length);

    /** All the names under a prefix that ends in a slash, in no order. */
    List<String> list(String prefix);

    /** It need not exist. */
    void delete(String name);

    /** In a folder on this node's own disk. */
    static ObjectStore in(Path folder) {
        return new FolderStore(folder);
    }

    /**
     * Does not touch the store yet.
     *
     * @throws FormatException if the URL is wrong, or the environment lacks what a bucket needs
     */
    static ObjectStore at(String url, Map<String, String> environment) {
        if (url.matches("file:///.+")) {
            String path = url.substring("file://".length());
            return new TimedStore(
                    new FolderStore(Path.of(URLDecoder.decode(path.replace("+", "%2B"), StandardCharsets.UTF_8))));
        }
        if (url.matches("s3://[\\w.-]+(/[\\w.=-]+)*/?")) {
            return new TimedStore(new S3Store(URI.create(url), environment));
        }
        throw new FormatException(
                "an archive is named file:///folder or s3://bucket/prefix, with only letters, digits and _.=- in a prefix's parts");
    }
}
