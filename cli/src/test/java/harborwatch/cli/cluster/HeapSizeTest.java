package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap that the launcher gives a node with four cores. A fixed one is taken at once, so a wrong guess gets the node killed. */
final class HeapSizeTest {
    private static final String MACHINE = """
            mount --bind groups /sys/fs/cgroup && mount --bind proc /proc && chmod +x jdk/bin/java &&
            HARBOR_WATCH_JAVA_OPTS= OMP_NUM_THREADS=4 JAVA_HOME=$PWD/jdk exec ./run "$@"\s""";

    private final Path root;

    HeapSizeTest(@TempDir Path root) throws IOException {
        this.root = root;
        var _ = LauncherTest.layOutRelease(root);
        write("jdk/bin/java", "#!/bin/sh\necho \"$@\"");
        write("jdk/release", "JAVA_VERSION=\"25\"");
        write("groups/cpu.max", "max 100000");
        write(
                "proc/self/cgroup",
                "4:memory:/coast.slice/node.service\n3:cpu,cpuacct:/coast.slice/node.service\n0::/coast.slice/node.service");
    }

    @ParameterizedTest
    @CsvSource({
        "north middle south, 8, -Xmx4915m",
        "north middle south, 12, ''",
        "north middle south, 16, -Xmx9830m",
        "north middle south, 64, -Xmx10240m",
        "north north north, 16, ''",
        "north north north, 64, -Xmx10240m"
    })
    void goesByTheNodesShareOfItsMachine(String hosts, long gib, String heap) throws IOException {
        assertThat(heapOn(hosts, gib)).isEqualTo(heap);
    }

    @ParameterizedTest
    @CsvSource({
        "memory.max, 4294967296, -Xmx2457m",
        "coast.slice/memory.max, 4294967296, -Xmx2457m",
        "coast.slice/node.service/memory.max, 4294967296, -Xmx2457m",
        "coast.slice/node.service/memory.max, max, -Xmx10240m",
        "memory/memory.limit_in_bytes, 4294967296, -Xmx2457m",
        "memory/coast.slice/node.service/memory.limit_in_bytes, 4294967296, -Xmx2457m",
        "coast.slice/cpu.max, 200000 100000, ''",
        "cpu/coast.slice/cpu.cfs_quota_us, 200000, ''",
        "cpu/coast.slice/cpu.cfs_quota_us, -1, -Xmx10240m"
    })
    void heedsTheLimitsOfEveryControlGroupAboveIt(String file, String limit, String heap) throws IOException {
        write("groups/cpu/coast.slice/cpu.cfs_period_us", "100000");
        write("groups/" + file, limit);

        assertThat(heapOn("north middle south", 64)).isEqualTo(heap);
    }

    @Test
    void precompileTrainsOnSmallHeapsAndDeclinesWhereEvenThoseWouldNotFit() throws IOException {
        write("jdk/bin/java", "#!/bin/sh\necho \"$HARBOR_WATCH_SMALL_HEAP\"");
        write("proc/meminfo", "MemTotal: 4194304 kB\nMemAvailable: 3145728 kB");
        assertThat(launch("precompile")).startsWith("-Xmx384m");

        write("proc/meminfo", "MemTotal: 4194304 kB\nMemAvailable: 1048576 kB");
        assertThat(launch("precompile"))
                .contains("of free memory, and there are 1024")
                .doesNotContain("-Xmx");
    }

    private String launch(String... arguments) throws IOException {
        var command = new ArrayList<>(List.of("unshare", "-rm", "sh", "-c", MACHINE, "sh"));
        command.addAll(List.of(arguments));
        Process launcher = new ProcessBuilder(command)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .start();
        return new String(launcher.getInputStream().readAllBytes(), UTF_8);
    }

    /** Empty for the usual one. */
    private String heapOn(String hosts, long gib) throws IOException {
        write("proc/meminfo", "MemTotal: " + (gib << 20) + " kB");
        List<ClusterFolder.Host> machines = Stream.of(hosts.split(" "))
                .map(host -> new ClusterFolder.Host(host, "main"))
                .toList();
        var _ = ClusterFolder.create(root.resolve("coast"), machines, 8400, Map.of());
        String options = launch("node", "coast/node-1.yaml");
        assertThat(options).startsWith("@").contains("harborwatch.cli.Main node");
        return Stream.of(options.split(" "))
                .filter(option -> option.startsWith("-Xmx"))
                .findAny()
                .orElse("");
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text + "\n");
    }
}
