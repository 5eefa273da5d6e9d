package harborwatch.benchmarks.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;

/**
 * The seconds that the kernel has counted on some cores since it started.
 *
 * @param busyS spent by any program, without interrupts
 * @param stolenS in which a core had work, and a virtual machine's host ran something else
 */
record HostCpu(double busyS, double stolenS) {
    private static final double TICKS_PER_S = 100;

    static HostCpu read(Collection<Integer> cores) throws IOException {
        long busy = 0;
        long stolen = 0;
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            String[] fields = line.split(" +", -1);
            if (fields[0].matches("cpu[0-9]+") && cores.contains(Integer.parseInt(fields[0].substring(3)))) {
                busy += Long.parseLong(fields[1]) + Long.parseLong(fields[2]) + Long.parseLong(fields[3]);
                stolen += Long.parseLong(fields[8]);
            }
        }
        return new HostCpu(busy / TICKS_PER_S, stolen / TICKS_PER_S);
    }

    HostCpu since(HostCpu before) {
        return new HostCpu(busyS - before.busyS, stolenS - before.stolenS);
    }
}
