package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher as a release archive has it. */
@Timeout(120)
final class LauncherTest {
    private final Path root;
    private final Path launcher;

    LauncherTest(@TempDir Path root) throws IOException {
        this.root = root;
        launcher = layOutRelease(root);
    }

    /** Returns its launcher. */
    static Path layOutRelease(Path root) throws IOException {
        Path launcher = Files.copy(Path.of("../harbor-watch"), root.resolve("run"), StandardCopyOption.COPY_ATTRIBUTES);
        Path lib = Files.createDirectory(root.resolve("lib"));
        for (String part : List.of("classes/jvm.options", "classes/node.options", "lib/native")) {
            Path built = Path.of("target", part).toAbsolutePath();
            Files.createSymbolicLink(lib.resolve(built.getFileName()), built);
        }
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(lib.resolve("all.jar")), manifest).close();
        return launcher;
    }

    @Test
    void anOptionInPlaceOfTheNodesFileIsLeftToTheCommand() throws Exception {
        for (String option : List.of("--help", "-h")) {
            Process help = new ProcessBuilder(launcher.toString(), "node", option).start();
            assertThat(new String(help.getInputStream().readAllBytes(), UTF_8)).startsWith("Usage: harbor-watch node");
            assertThat(help.waitFor()).isZero();
        }
    }

    @Test
    void aNodeRunsPrivatelyInASmallContainerThatForbidsProgramsInItsTemporaryFolder() throws Exception {
        assertThat(new ProcessBuilder("unshare", "-rm", "true").start().waitFor())
                .withFailMessage(
                        "This test needs 'unshare -rm'. Run it as root, where user and mount namespaces are allowed.")
                .isZero();
        var folder = ClusterFolder.create(
                root.resolve("coast"), List.of(ClusterFolder.Host.LOCAL), FreePorts.base(), Map.of());
        Path data = Files.createDirectory(folder.config(1).data());
        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(root.resolve("meminfo"), "MemTotal: 3145728 kB\n");
        String container = "mkdir tmp && mount -t tmpfs -o noexec none tmp && mount --bind meminfo /proc/meminfo"
                + " && umask 0 && exec ./run node coast/node-1.yaml";
        var start = new ProcessBuilder("unshare", "-rm", "sh", "-c", container).directory(root.toFile());
        start.environment().putAll(Map.of("HARBOR_WATCH_JAVA_OPTS", "-Djava.io.tmpdir=tmp", "LANGUAGE", "de"));
        Process node = start.redirectErrorStream(true).start();
        try {
            assertThat(node.inputReader(UTF_8).lines().anyMatch(line -> line.contains("serving node=1")))
                    .isTrue();
            Path proc = Path.of("/proc/" + node.pid());
            assertThat(Files.readString(proc.resolve("cmdline")).split("\0")).contains("-Xmx1843m");
            assertThat(Files.readString(proc.resolve("environ")).split("\0")).contains("LANGUAGE=C");
            // The first shard's store opens a little later.
            while (!Files.readString(proc.resolve("maps")).contains("librocksdbjni")) {
                Thread.sleep(100);
            }
            assertThat(Files.readString(proc.resolve("maps"))).contains("native/librocksdbjni", "native/libnetty");
            node.destroyForcibly().waitFor();
            try (Stream<Path> files = Files.walk(data)) {
                assertThat(files).hasSizeGreaterThan(3).allSatisfy(file -> {
                    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("------");
                });
            }
        } finally {
            node.destroyForcibly().waitFor();
            folder.delete();
        }
    }
}
