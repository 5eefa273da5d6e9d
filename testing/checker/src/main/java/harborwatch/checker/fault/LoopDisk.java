package harborwatch.checker.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file system of its own for one node, which can be frozen or filled without harm to anything else. It needs root. */
final class LoopDisk implements AutoCloseable {
    private static final String SIZE = "6G";

    private final Path mountPoint;
    private final Path image;
    private final Path ballast;
    private boolean frozen;

    LoopDisk(Path mountPoint) throws IOException {
        this.mountPoint = Files.createDirectories(mountPoint);
        image = mountPoint.resolveSibling(mountPoint.getFileName() + ".img");
        ballast = mountPoint.resolve("ballast");
        Shell.run("truncate", "--size", SIZE, image.toString());
        Shell.run("mkfs.ext4", "-q", "-m", "0", image.toString());
        Shell.run("mount", "-o", "loop", image.toString(), mountPoint.toString());
        Files.delete(mountPoint.resolve("lost+found"));
    }

    /** While it is frozen, every write waits. */
    synchronized void setFrozen(boolean freeze) throws IOException {
        if (freeze != frozen) {
            Shell.run("fsfreeze", freeze ? "--freeze" : "--unfreeze", mountPoint.toString());
            frozen = freeze;
        }
    }

    /** Takes all the free space. The node may free some, so call it again and again. */
    void fill() throws IOException {
        long size = (Files.exists(ballast) ? Files.size(ballast) : 0)
                + Files.getFileStore(mountPoint).getUsableSpace();
        // This takes what it can, and then fails if the node got some of the space first.
        Shell.run(
                "sh",
                "-c",
                "fallocate --length \"$0\" \"$1\" || test -e \"$1\"",
                Long.toString(size),
                ballast.toString());
    }

    void free() throws IOException {
        Files.delete(ballast);
    }

    @Override
    public void close() throws IOException {
        setFrozen(false);
        Shell.run("umount", mountPoint.toString());
        Files.delete(image);
    }
}
