package harborwatch.checker.fault;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A stopped node's data, and the harm that can come to it. */
record DataFolder(Path path) {
    static final String OPEN_LOG_SEGMENT = "log_inprogress_.*";
    static final String ANY_LOG_SEGMENT = "log_(inprogress_|[0-9]).*";
    static final String STORE_FILE = ".*\\.(sst|blob)|[0-9]+\\.log";

    private static final int TORN_BYTES = 300;

    void discard() throws IOException {
        delete(path);
        delete(copy());
    }

    private static void delete(Path folder) throws IOException {
        Shell.run("rm", "-rf", "--one-file-system", folder.toString());
    }

    void wipe() throws IOException {
        Shell.run("find", path.toString(), "-mindepth", "1", "-delete");
    }

    void keepCopy() throws IOException {
        delete(copy());
        Shell.run("cp", "-a", path.toString(), copy().toString());
    }

    void restoreCopy() throws IOException {
        wipe();
        Shell.run("cp", "-a", copy() + "/.", path.toString());
        delete(copy());
    }

    /** Zeroes the end of the last entry in every log, as if its write had not finished. */
    void tearLogTails() throws IOException {
        for (Path segment : files(OPEN_LOG_SEGMENT)) {
            byte[] bytes = Files.readAllBytes(segment);
            int end = writtenLength(bytes);
            Arrays.fill(bytes, Math.max(end / 2, end - TORN_BYTES), end, (byte) 0);
            Files.write(segment, bytes);
        }
    }

    /** Flips a byte somewhere in the largest file of a sort, and says where. */
    String flipByte(String namePattern, RandomGenerator random) throws IOException {
        Path file = files(namePattern).stream()
                .max(Comparator.comparingLong(one -> one.toFile().length()))
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        int at = random.nextInt(Math.max(1, writtenLength(bytes)));
        bytes[at] ^= (byte) 0xff;
        Files.write(file, bytes);
        return "byte " + at + " of " + path.relativize(file);
    }

    /** Safe while the node runs. */
    long bytes() {
        return matchingBytes(path.toFile(), ".*");
    }

    /** Changes whenever the node writes a checkpoint. Safe while the node runs. */
    long storeBytes() {
        return matchingBytes(path.toFile(), STORE_FILE);
    }

    private static long matchingBytes(File file, String namePattern) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.getName().matches(namePattern) ? file.length() : 0;
        }
        return Arrays.stream(children)
                .mapToLong(child -> matchingBytes(child, namePattern))
                .sum();
    }

    private Path copy() {
        return path.resolveSibling(path.getFileName() + ".copy");
    }

    /** Logs are preallocated with zeroes. */
    private static int writtenLength(byte[] bytes) {
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        return end;
    }

    private List<Path> files(String namePattern) throws IOException {
        try (Stream<Path> all = Files.walk(path)) {
            List<Path> found = all.filter(file -> file.getFileName().toString().matches(namePattern)
                            && file.toFile().length() > 0)
                    .toList();
            if (found.isEmpty()) {
                throw new IOException(path + " has no file like " + namePattern + " to damage");
            }
            return found;
        }
    }
}
