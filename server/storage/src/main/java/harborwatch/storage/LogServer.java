package harborwatch.storage;

import harborwatch.raft.Mark;
import harborwatch.raft.Progress;
import harborwatch.raft.Room;
import harborwatch.storage.copy.Copies;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.DiskSpace;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.MarkFolder;
import harborwatch.storage.disk.NewLogs;
import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.driver.Driver;
import harborwatch.storage.driver.LogLinks;
import harborwatch.storage.machine.StateBuffer;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's replicas of the cluster's logs. Each log is known by a number, its group. Thread-safe. */
public final class LogServer implements Closeable {
    private static final Pattern GROUP_FOLDER = Pattern.compile("group_(-?\\d{1,9})");
    private static final Duration COMPARE_WITHIN = Duration.ofSeconds(5);

    /**
     * Where and how a node keeps its logs.
     *
     * @param dataFolder for the logs alone
     * @param markFolder outside the data folder, and cleared by a reboot: see {@link #markFolder}
     */
    public record Settings(Path dataFolder, Path markFolder, Retention retention) {}

    /** Calls come on the logs' own threads, and must not block. */
    public interface Listener {
        /** A replica here has learnt who leads its log. */
        void onLeader(int group, int node, long term);

        /** False while the node could not use a leader. It then hands its logs to any replica that is fit. */
        default boolean canServe() {
            return true;
        }

        /** False while a node of 0.13.0 may hold one of the logs. */
        default boolean allowsJointVoters() {
            return true;
        }

        /** Whether this node should be the first to stand if the log's leader is lost. */
        default boolean isHeirOf(int group) {
            return false;
        }

        /** A follower has stored entries of a log that is led from here. */
        default void onAppended(int follower, long tookMs) {}

        /** A machine threw, or its store cannot be written. That replica has stopped, and the node should. */
        void onFatal(int group, Throwable failure);
    }

    private final Settings settings;
    private final FileChannel lock;
    private final Services services;
    private final NewLogs newLogs;
    private final Map<Integer, Replica<?>> replicas = new ConcurrentSkipListMap<>();
    private final ExecutorService workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("log-worker-", 1).daemon().factory());

    private LogServer(LogLinks links, Settings settings, FileChannel lock, Listener listener) throws IOException {
        this.settings = settings;
        this.lock = lock;
        newLogs = new NewLogs(settings.markFolder);
        DiskRoom room = new DiskRoom(DiskSpace.at(settings.dataFolder));
        services = new Services(
                links.self(),
                new Driver(links, workers, room, node -> {
                    node.setCanServe(listener.canServe());
                    node.setAllowsJointVoters(listener.allowsJointVoters());
                    node.setInheritance(listener::isHeirOf);
                }),
                room,
                new Copies(links, workers, room, group -> hosted(group).exports()),
                new StateBuffer(),
                settings.retention,
                listener,
                (group, why) -> workers.execute(() -> stopOnceAllHaveCompared(group, why)));
    }

    /** A disk that has missed an unsafe recovery has as a rule missed it in every log, and one stop should do for all. */
    private void stopOnceAllHaveCompared(int group, IOException why) {
        try {
            long endNs = System.nanoTime() + COMPARE_WITHIN.toNanos();
            while (endNs - System.nanoTime() > 0
                    && !groupsOnDisk().stream()
                            .map(replicas::get)
                            .allMatch(replica -> replica != null && replica.hasCompared())) {
                Thread.sleep(20);
            }
        } catch (IOException | InterruptedException e) {
            why.addSuppressed(e);
        }
        services.listener().onFatal(group, why);
    }

    /** The links must stay open until the server has closed. */
    public static LogServer start(LogLinks links, Settings settings, Listener listener) throws IOException {
        DurableFiles.createFolder(settings.dataFolder);
        FileChannel lock = FileChannel.open(
                settings.dataFolder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IOException("another process is using " + settings.dataFolder);
            }
            MarkFolder.open(settings.markFolder);
            return new LogServer(links, settings, lock, listener);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /**
     * A folder in memory for a node's progress marks. A system without one gets a new folder at each start, so that
     * the node always asks its peers.
     */
    public static Path markFolder(String clusterId, int node) throws IOException {
        String name = "harbor-watch-" + clusterId + "-" + node;
        Path memory = Path.of("/dev/shm");
        return Files.isWritable(memory) ? memory.resolve(name) : Files.createTempDirectory(name);
    }

    /**
     * Opens or creates this node's replica of a log. It takes part once its gate allows; a new log starts when all its members host it, or a majority that {@link #declareIfNew declared it new}. The first of them leads.
     *
     * @param members whom to ask; what the log itself records has the last word. To join, leave this node out.
     */
    public <M extends LogMachine> Replica<M> host(
            int group, List<Integer> members, BiFunction<ReplicatedLog, KeyValueStore, M> factory) throws IOException {
        if (members.isEmpty() || replicas.containsKey(group)) {
            throw new IllegalArgumentException("log " + group + " is already hosted, or has no members");
        }
        ReplicaFolder folder = new ReplicaFolder(folder(group), group);
        ProgressMark mark = new ProgressMark(mark(group));
        try {
            Replica<M> replica = new Replica<>(group, members, factory, folder, mark, services);
            replicas.put(group, replica);
            return replica;
        } catch (IOException | RuntimeException e) {
            try (folder) {
                throw e;
            }
        }
    }

    /** No log of this number or above exists yet. To be said only of a topology that is known to be current. */
    public void onNoLogFrom(int group) throws IOException {
        newLogs.onNoneFrom(group);
    }

    /**
     * For a log that is about to be hosted by one of its members. If it was made after this machine booted, and has no
     * mark, this node has promised it nothing, which an empty disk alone cannot show. Its replica then takes part at once.
     */
    public boolean declareIfNew(int group) throws IOException {
        ProgressMark mark = new ProgressMark(mark(group));
        boolean isNew = newLogs.includes(group) && mark.get().isEmpty() && !Files.exists(folder(group));
        if (isNew) {
            mark.set(new Mark(Progress.NONE, List.of()));
        }
        return isNew;
    }

    /** See {@link harborwatch.raft.LocalNode#onOriginal}. */
    public void declareOriginal(int group) {
        services.driver().onOriginal(group);
    }

    /**
     * Stops a replica, if it is hosted, and deletes its data. The log should first have removed this member.
     *
     * @param term that of the log's leader now. If an unsafe recovery that this replica missed came before it, the data is kept for the operator.
     */
    public void drop(int group, long term) throws IOException {
        Replica<?> replica = replicas.remove(group);
        if (replica != null) {
            stop(List.of(replica));
        }

        new ReplicaFolder(folder(group), group).delete(term);
        newLogs.exclude(group);
        Files.deleteIfExists(mark(group));
    }

    /** Whether the disk could take another replica. May block. */
    public boolean hasRoom() {
        return services.room().level().takesLoad();
    }

    /** Whether it takes no entries at all. May block. */
    public boolean isFull() {
        return services.room().level() == Room.FULL;
    }

    public Set<Integer> groupsOnDisk() throws IOException {
        Set<Integer> groups = new TreeSet<>();
        for (Path folder : DurableFiles.list(settings.dataFolder)) {
            Matcher name = GROUP_FOLDER.matcher(folder.getFileName().toString());
            if (name.matches() && ReplicaFolder.holdsAReplica(folder)) {
                groups.add(Integer.parseInt(name.group(1)));
            }
        }
        return groups;
    }

    /**
     * Takes an operator's word that the replicas which are waiting have lost nothing that only a silent node still has.
     * If that is false, acknowledged entries are lost. Returns the groups that were waiting.
     */
    public List<Integer> recoverUnsafely() {
        return replicas.entrySet().stream()
                .filter(replica -> replica.getValue().recoverUnsafely())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Hands over the logs that this node leads, and stands no more. The process may then exit without closing. */
    public void handOver() {
        handOver(replicas.values());
    }

    /** Hands over, then stops. */
    @Override
    public void close() throws IOException {
        try (lock;
                Driver _ = services.driver()) {
            stop(List.copyOf(replicas.values()));
            replicas.clear();
        } finally {
            workers.shutdown();
        }
    }

    private static void handOver(Collection<Replica<?>> stopping) {
        CompletableFuture.allOf(stopping.stream().map(Replica::retire).toArray(CompletableFuture[]::new))
                .join();
    }

    private static void stop(Collection<Replica<?>> stopping) throws IOException {
        handOver(stopping);
        stopping.forEach(Replica::requestStop);
        try {
            for (Replica<?> replica : stopping) {
                replica.awaitStop();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while stopping the logs");
        }
    }

    private Replica<?> hosted(int group) {
        Replica<?> replica = replicas.get(group);
        if (replica == null) {
            throw new IllegalArgumentException("log " + group + " is not hosted here");
        }
        return replica;
    }

    private Path folder(int group) {
        return settings.dataFolder.resolve("group_" + group);
    }

    private Path mark(int group) {
        return settings.markFolder.resolve("group_" + group);
    }
}
