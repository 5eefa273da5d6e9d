package harborwatch.peer;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The processes of one run, all held to the same cores. Those of machine K have pid files named node-K*.pid. */
public final class Processes implements AutoCloseable {
    private final Path folder;
    private final String cores;
    private final int basePort;
    private final List<Process> started = new CopyOnWriteArrayList<>();
    private final Thread atExit = new Thread(this::killAll);

    Processes(Path folder, String cores, int basePort) {
        this.folder = folder;
        this.cores = cores;
        this.basePort = basePort;
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    /** For data, which goes when the run ends. Logs lie beside it, and stay. */
    public Path folder() {
        return folder;
    }

    public int basePort() {
        return basePort;
    }

    Path log(String name) {
        return folder.resolveSibling(folder.getFileName() + "-" + name + ".log");
    }

    public Process start(String name, List<String> command) throws IOException {
        Process process = new ProcessBuilder(Stream.concat(Stream.of("taskset", "-c", cores), command.stream())
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(log(name).toFile())
                .start();
        started.add(process);
        return process;
    }

    public void runToEnd(String name, List<String> command) throws IOException, InterruptedException {
        if (start(name, command).waitFor() != 0) {
            throw new IOException(name + " failed: " + Files.readString(log(name)));
        }
    }

    /** Sends a signal, such as KILL or STOP, to all of a machine's processes at once. */
    void signal(int machine, String signal) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of("kill", "-" + signal));
        try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(folder, "node-" + machine + "*.pid")) {
            for (Path pidFile : pidFiles) {
                command.add(Files.readString(pidFile).strip());
            }
        }
        runToEnd("signal", command);
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(atExit);
        killAll();
    }

    private void killAll() {
        List<ProcessHandle> all = started.stream()
                .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process.toHandle())))
                .toList();
        all.forEach(ProcessHandle::destroyForcibly);
        started.forEach(process -> process.onExit().join());
    }
}
