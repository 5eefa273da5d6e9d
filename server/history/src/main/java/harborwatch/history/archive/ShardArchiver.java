package harborwatch.history.archive;

import com.google.common.collect.Comparators;
import harborwatch.history.archive.Inventory.Stock;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's dealings with the archive. They block, and are for one thread. */
public final class ShardArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(ShardArchiver.class);
    /** About a day's. */
    private static final int VERSIONS_BETWEEN_SWEEPS = 1_440;

    private final int shard;
    private final String cluster;
    private final Archive archive;
    private final ArchiveSettings settings;
    /** By chore. They are tried again only after a sweep, since each try reads much. */
    private final Map<Object, String> damage = new ConcurrentHashMap<>();

    /** What this last committed, and the version before. Null if objects may have been left behind since. */
    private @Nullable Step last;

    private record Step(Manifest before, Manifest after) {}

    public ShardArchiver(int shard, String cluster, Archive archive, ArchiveSettings settings) {
        this.shard = shard;
        this.cluster = cluster;
        this.archive = archive;
        this.settings = settings;
    }

    /** On any thread: the objects that could not be merged, indexed or expired. */
    public Collection<String> damage() {
        return damage.values();
    }

    public void checkThatItIsNewIfEmpty() {
        archive.checkThatItIsNewIfEmpty(ownManifest());
    }

    /** A replica believes nobody but the store itself, so one that was given another store than its worker drops nothing. */
    public Settled settled(Inventory inventory) {
        Manifest manifest = ownManifest();
        var ids = new LongOpenHashSet();
        for (Stock stock : inventory.stocks()) {
            Catalog catalog = manifest.of(stock.layout().series());
            ids.addAll(new Comparison(archive, catalog, stock, retentionOf(stock))
                    .settled(manifest.version(), inventory.logTime()));
        }
        return new Settled(ids::contains, manifest.of(Series.TRAILS).through());
    }

    /**
     * For the worker: commits one revision. False if there is more to do at once.
     *
     * @param holds gives all that had been acknowledged when it was called, or nothing if they cannot be known now
     */
    public boolean advance(Inventory inventory, int shards, Supplier<Optional<List<Extent>>> holds) {
        Step previous = last;
        last = null;
        Manifest base = ownManifest();
        boolean follows = previous != null
                && previous.after.version() == base.version()
                && base.version() % VERSIONS_BETWEEN_SWEEPS != 0;
        if (!follows) {
            checkThatNamesAreTakenOnce();
            damage.clear();
        }
        var revision = new Revision(archive, base, inventory);
        Manifest.Terms terms = base.termsBy(settings, revision.clock.keptMs());
        boolean isDone = true;
        Optional<List<Extent>> heeded =
                revision.clock.keptMs() >= terms.inForceAtKeptMs() ? holds.get() : Optional.empty();
        for (Stock stock : inventory.stocks()) {
            isDone &= Upload.add(revision, stock, retentionOf(stock));
            isDone &= keepUp(new Upkeep(revision, stock.layout()), retentionOf(stock), heeded.map(Upkeep::byHash));
        }
        if (heeded.isPresent() && !mayMatter(heeded, inventory).equals(mayMatter(holds.get(), inventory))) {
            return false;
        }
        Manifest next = revision.commit(cluster, shards, terms).orElse(null);
        if (next == null) {
            return false;
        }
        if (previous != null && follows) {
            unlessDamaged(previous, () -> Revision.deleteReplaced(archive, previous.before, base));
        } else {
            unlessDamaged(next, () -> Revision.sweep(archive, base, next));
        }
        last = new Step(base, next);
        return isDone;
    }

    /** The holds of recent distress change all the time, and must not keep a long revision from committing. */
    private Optional<List<Extent>> mayMatter(Optional<List<Extent>> holds, Inventory inventory) {
        long recent = inventory.logTime()
                - Comparators.min(settings.observations(), settings.trails()).toMillis() / 2;
        return holds.map(all ->
                all.stream().filter(hold -> hold.period().from() < recent).toList());
    }

    private boolean keepUp(Upkeep upkeep, Duration retention, Optional<Map<Long, Extent>> holds) {
        Series series = upkeep.layout().series();
        unlessDamaged(series, upkeep::narrowGaps);
        for (Day day : upkeep.revision().of(series).days()) {
            holds.ifPresent(known -> unlessDamaged(
                    List.of(series, day.number(), retention), () -> upkeep.expire(day, retention, known)));
        }
        List<Day> days = upkeep.revision().of(series).days();
        for (Day day : days) {
            unlessDamaged(List.of(series, day.number()), () -> upkeep.mergeOrIndex(day));
            if (!days.equals(upkeep.revision().of(series).days())) {
                return false;
            }
        }
        // One pack a revision, newest first, so that a year of them takes little from the picture.
        var hasRenewed = new AtomicBoolean();
        for (int at = days.size() - 1; at >= 0 && !hasRenewed.get(); at--) {
            Day day = days.get(at);
            unlessDamaged(List.of(series, day.number(), "renew"), () -> hasRenewed.set(upkeep.renew(day)));
        }
        return true;
    }

    /** One bad object must not stop the uploads, nor the upkeep of other days. */
    private void unlessDamaged(Object chore, Runnable work) {
        try {
            if (!damage.containsKey(chore)) {
                work.run();
            }
        } catch (ArchiveException e) {
            if (!e.isDamage()) {
                throw e;
            }
            LOG.error("archive-damaged shard={} reason=\"{}\"", shard, e.getMessage());
            damage.put(chore, String.valueOf(e.getMessage()));
        }
    }

    private Duration retentionOf(Stock stock) {
        return settings.retentionOf(stock.layout().series());
    }

    private Manifest ownManifest() {
        Manifest own = archive.manifest(shard).ownedBy(cluster, archive.founding.get());
        // Another cluster may have fewer shards.
        return own.version() > 0 ? own : archive.read(cluster, shard + 1, all -> all.get(shard));
    }

    /** Else two workers could each commit one version, and then delete the other's packs. */
    private void checkThatNamesAreTakenOnce() {
        byte[] note = "This is an archive of Harbor Watch. Read it with: harbor-watch export --archive URL\n"
                .getBytes(StandardCharsets.UTF_8);
        if (IntStream.range(0, 2).allMatch(_ -> archive.store.create("README.txt", note))) {
            throw ArchiveException.unusable("the store ignores If-None-Match, and so overwrites objects");
        }
    }
}
