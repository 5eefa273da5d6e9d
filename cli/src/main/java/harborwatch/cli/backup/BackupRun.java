package harborwatch.cli.backup;

import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.history.BackupEndpoints.Listing;
import harborwatch.client.RefusedException;
import harborwatch.control.state.Change;
import harborwatch.history.BackupItem;
import harborwatch.history.Backups;
import harborwatch.history.ItemVersions;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds what a cluster lists to a folder. It drops nothing that the folder held, and notes what it could not get. */
final class BackupRun {
    interface Source {
        /** Empty if the item has expired since it was listed. */
        byte[] read(BackupItem item, int part) throws IOException, InterruptedException;
    }

    /**
     * @param missed the gaps that are new
     * @param damaged the items that the cluster could not replace
     * @param outlived how many items hold something that the cluster has since lost
     * @param lostRows by table, the keys of what people entered and the cluster has newly lost
     */
    record Outcome(
            Manifest manifest,
            Gaps missed,
            List<BackupItem> damaged,
            int outlived,
            Map<String, List<String>> lostRows) {}

    private final BackupFolder folder;
    private final Listing now;
    private final Source source;
    private final Manifest before;
    /** The versions of each item. */
    private final Map<String, List<BackupItem>> held = new TreeMap<>();

    private final Map<String, List<String>> lostRows = new TreeMap<>();
    private int outlived;

    BackupRun(BackupFolder folder, Optional<Manifest> earlier, Listing now, Source source) {
        this.folder = folder;
        this.now = now;
        this.source = source;
        Gaps expired = Gaps.inTrails(Period.before(now.trailsFrom()));
        before = earlier.orElse(new Manifest(0, now.cluster(), now.time(), now.completeFrom(), List.of(), expired));
        before.allItems().forEach(item -> versionsOf(item).add(item));
    }

    Outcome run() throws IOException, InterruptedException {
        Gaps missed = expiredSinceTheLastRun();
        var listed = new Manifest(
                0, now.cluster(), now.time(), now.completeFrom(), now.items(), now.gaps(), now.laterItems(), null);
        var checked = new HashSet<Path>();
        for (BackupItem item : soonestToExpireFirst(listed.allItems())) {
            if (folder.isIntact(item) || copy(item)) {
                add(item);
                checked.add(folder.fileOf(item, 0));
            } else {
                missed = missed.and(listed.gapsWithout(item));
            }
        }
        var later = new HashSet<String>();
        for (BackupItem item : overflownSinceTheListing()) {
            if (folder.isIntact(item) || copy(item)) {
                add(item);
                later.add(item.id());
            }
        }
        List<BackupItem> items = held.values().stream().flatMap(List::stream).toList();
        List<BackupItem> damaged = items.stream()
                .filter(item -> !checked.contains(folder.fileOf(item, 0)) && !folder.isIntact(item))
                .toList();
        Gaps gaps = before.gaps().and(now.gaps()).and(missed).and(seamOfARewind());
        long completeFrom = before.completeFrom();
        if (completeFrom > now.time() + Verdict.FUTURE_AFTER_MS) {
            // The clocks have gone back. A restore must not hide all that follows.
            completeFrom = now.completeFrom();
            gaps = gaps.and(Gaps.inObservations(Period.before(now.time())));
        }
        Stream.concat(before.laterItems().stream(), now.laterItems().stream()).forEach(item -> later.add(item.id()));
        now.items().forEach(item -> later.remove(item.id()));
        var manifest = new Manifest(
                BackupFolder.FORMAT,
                now.cluster(),
                now.time(),
                completeFrom,
                items.stream().filter(item -> !later.contains(item.id())).toList(),
                gaps,
                items.stream().filter(item -> later.contains(item.id())).toList(),
                now.lineage());
        folder.save(manifest);
        return new Outcome(manifest, missed, damaged, outlived, lostRows);
    }

    /** The shards may have dropped closed alerts before their table was read, into files that the listing lacks. */
    private List<BackupItem> overflownSinceTheListing() throws IOException, InterruptedException {
        byte[] names;
        try {
            names = source.read(BackupEndpoints.OVERFLOWN_ALERTS, 0);
        } catch (RefusedException e) {
            // A node of 0.14.0 does not know the question.
            if (e.status() == 400) {
                return List.of();
            }
            throw e;
        }
        return names.length == 0
                ? List.of()
                : Change.readTable(new ByteReader(names)).keySet().stream()
                        .filter(name -> !held.containsKey(name))
                        .map(name -> new BackupItem(name, BackupItem.FINAL, 1, 0))
                        .toList();
    }

    /**
     * A shard that says it stood still during the last run has gone on from older disks. The folder then has two histories of its
     * tracks, and a gap between them ends those of the first, and leaves in doubt the minutes in which both are read.
     */
    private Gaps seamOfARewind() {
        return now.gaps().stalls().stream()
                .filter(stall -> isRewound() && stall.contains(before.time()))
                .map(stall -> Gaps.inTrails(new Period(before.time() + 1, stall.to() + 1)))
                .reduce(Gaps.NONE, Gaps::and);
    }

    /** Segments are numbered, so no clock decides whether one was missed. */
    private Gaps expiredSinceTheLastRun() {
        var firstNeeded = new HashMap<Long, Long>();
        for (BackupItem item : before.items()) {
            if (item.kind().equals(BackupItem.OBSERVATIONS)) {
                firstNeeded.merge(
                        item.shard(), item.segment() + (SegmentCopy.isWhole(item.version()) ? 1 : 0), Math::max);
            }
        }
        var observations = new ArrayList<Period>();
        for (int shard = 0; shard < now.expiries().size(); shard++) {
            Backups.Expiry expiry = now.expiries().get(shard);
            if (expiry.below() > firstNeeded.getOrDefault((long) shard, 0L)
                    && !wasCopiedByAnOldRelease(shard, expiry)) {
                long from = lastHeldBefore(expiry.before()) - Manifest.LATEST_MS;
                observations.add(new Period(Math.max(from, before.completeFrom()), expiry.before() - 1));
            }
        }
        long firstOpen = (before.time() - Manifest.LATEST_MS) / Manifest.MINUTE_MS * Manifest.MINUTE_MS;
        if (firstOpen < now.trailsFrom() || before.time() > now.time()) {
            long held = lastHeldBefore(Long.MAX_VALUE) - Manifest.LATEST_MS;
            firstOpen = Math.min(firstOpen, held / Manifest.MINUTE_MS * Manifest.MINUTE_MS);
        }
        return new Gaps(
                notIn(before.gaps().observations(), observations),
                notIn(before.gaps().trails(), List.of(new Period(firstOpen, now.trailsFrom() - 1))));
    }

    /** For a shard that has been quiet since a release before 0.7.0 copied it, the times tell better than the numbers. */
    private boolean wasCopiedByAnOldRelease(int shard, Backups.Expiry expiry) {
        List<BackupItem> segments = before.items().stream()
                .filter(item -> item.kind().equals(BackupItem.OBSERVATIONS) && item.shard() == shard)
                .toList();
        return !segments.isEmpty()
                && segments.stream().allMatch(segment -> segment.span() == null)
                && expiry.before() + Manifest.LATEST_MS < lastHeldBefore(Long.MAX_VALUE);
    }

    /** The last run's own time is too late if its clock was fast, so what it copied decides. */
    private long lastHeldBefore(long limit) {
        long latest = Math.min(before.time(), limit);
        return before.items().stream()
                .flatMap(item -> Stream.ofNullable(item.span()))
                .filter(span -> span.from() < latest)
                .mapToLong(span -> Math.min(span.to() + 1, latest))
                .max()
                .orElse(latest);
    }

    private static List<Period> notIn(List<Period> known, List<Period> found) {
        return found.stream()
                .filter(gap -> known.stream().noneMatch(each -> each.encloses(gap)))
                .toList();
    }

    /** Observations and trails each expire from their oldest on, so both are copied side by side. */
    private static List<BackupItem> soonestToExpireFirst(List<BackupItem> items) {
        var share = new HashMap<BackupItem, Double>();
        items.stream()
                .sorted(Comparator.comparing(BackupItem::id))
                .collect(Collectors.groupingBy(BackupItem::kind))
                .forEach((kind, ofKind) -> {
                    for (int i = 0; i < ofKind.size(); i++) {
                        share.put(ofKind.get(i), kind.equals(BackupItem.TABLE) ? 0 : (double) i / ofKind.size());
                    }
                });
        return items.stream().sorted(Comparator.comparing(share::get)).toList();
    }

    /** False if the item has expired since it was listed. */
    private boolean copy(BackupItem item) throws IOException, InterruptedException {
        for (int part = 0; part < item.parts(); part++) {
            byte[] content = source.read(item, part);
            if (content.length == 0) {
                return false;
            }
            BackupFolder.write(folder.fileOf(item, part), content);
        }
        return true;
    }

    /** It takes the place of the versions that it holds all of. */
    private void add(BackupItem item) throws IOException, InterruptedException {
        List<BackupItem> versions = versionsOf(item);
        boolean wasHeld = versions.removeIf(each -> folder.fileOf(each, 0).equals(folder.fileOf(item, 0)));
        if (!wasHeld && !versions.isEmpty()) {
            List<byte[]> parts =
                    folder.read(item).orElseThrow(() -> new IOException(item.id() + " cannot be read back"));
            if (item.kind().equals(BackupItem.TABLE)) {
                var former = new FormerEntries(
                        folder,
                        source,
                        List.copyOf(versions),
                        before.time(),
                        isRewound(),
                        now.edits(),
                        lastVersionSeen());
                versions.clear();
                versions.addAll(former.beside(item, parts, keys -> lostRows.put(item.id(), keys)));
                return;
            }
            versions.removeIf(earlier -> folder.read(earlier)
                    .map(its -> ItemVersions.holdsAll(item, parts, its))
                    .orElseGet(() -> reachesAsFar(item, earlier)));
            outlived += versions.isEmpty() ? 0 : 1;
        }
        versions.add(item);
    }

    /** Whether the cluster has gone on from older tables than the last run saw. */
    private boolean isRewound() {
        return before.lineage() != null
                && now.lineage() != null
                && !now.lineage().includes(before.lineage().version());
    }

    private long lastVersionSeen() {
        return before.lineage() == null || now.lineage() == null
                ? Long.MAX_VALUE
                : now.lineage().lastSharedWith(before.lineage());
    }

    /** All that can be told of a version that is damaged. */
    private static boolean reachesAsFar(BackupItem item, BackupItem earlier) {
        return item.span() == null || earlier.span() == null || item.span().encloses(earlier.span());
    }

    private List<BackupItem> versionsOf(BackupItem item) {
        return held.computeIfAbsent(item.id(), _ -> new ArrayList<>());
    }
}
