package harborwatch.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.history.BackupEndpoints.Listing;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Edits;
import harborwatch.control.state.Entry;
import harborwatch.control.state.Leaps;
import harborwatch.control.topology.Topology;
import harborwatch.history.BackupItem;
import harborwatch.history.Backups.Expiry;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.services.alerts.DroppedAlerts;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of a backup against a cluster of one shard, whose segment N is minute N. */
final class BackupRunTest {
    private static final long START = 1_799_100_000_000L;

    private final BackupFolder folder;
    private final List<String> warnings = new ArrayList<>();
    private final Map<BackupItem, byte[]> contents = new HashMap<>();
    private long now = minute(3);
    private Expiry expiry = new Expiry(0, 0);
    private long trailsFrom;
    private ClusterState registry = new ClusterState(1, Topology.empty(new CellMap(9, 1)), Map.of());
    private List<Period> stalls = List.of();
    private List<BackupItem> laterItems = List.of();

    BackupRunTest(@TempDir Path path) throws IOException {
        folder = new BackupFolder(path, warnings::add);
        Files.createDirectories(folder.parts());
    }

    @Test
    void aVersionGoesOnlyForOneThatHoldsAllOfIt() throws Exception {
        run(segment(1, "a"));
        BackupItem longest = segment(1, "abc");
        assertThat(run(longest).manifest().items()).containsExactly(longest);

        BackupItem rewound = segment(1, "ab");
        assertThat(run(rewound).outlived()).isOne();
        BackupRun.Outcome again = run(rewound);
        assertThat(again.outlived()).isZero();
        assertThat(again.manifest().items()).containsExactly(longest, rewound).allMatch(folder::isIntact);

        BackupItem mended = segment(1, "abcd");
        assertThat(run(mended).manifest().items()).containsExactly(mended);
        try (Stream<Path> files = Files.list(folder.parts())) {
            assertThat(files).containsExactly(folder.fileOf(mended, 0));
        }
    }

    @Test
    void namesThatTheClusterHasLostStayAndRevokedTokensDoNot() throws Exception {
        run(table("names", Map.of("n1", "ARGO", "n2", "OLD")), table("tokens", Map.of("revoked", "")));
        run(table("names", Map.of("n2", "NEW")), table("tokens", Map.of()));
        Manifest manifest = run(table("names", Map.of("n3", "ION")), table("tokens", Map.of()))
                .manifest();

        assertThat(manifest.items().stream()
                        .flatMap(item -> folder.read(item).orElseThrow().stream())
                        .flatMap(part -> Change.readTable(new ByteReader(part)).values().stream()))
                .containsExactlyInAnyOrder("ARGO", "NEW", "ION");
    }

    @Test
    void alertsThatTheClusterNoLongerHasStayInTheirLastVersion() throws Exception {
        run(table("alerts", Map.of("a", alert(9, true), "b", alert(1, false))));
        run(table("alerts", Map.of("b", alert(2, false))));

        assertThat(run(table("alerts", Map.of("c", "c1"))).manifest().items().stream()
                        .flatMap(item -> folder.read(item).orElseThrow().stream())
                        .flatMap(part -> Change.readTable(new ByteReader(part)).values().stream()))
                .containsExactlyInAnyOrder(alert(9, true), alert(2, false), "c1");
    }

    @Test
    void anAlertThatWasClosedAndDroppedBetweenTwoRunsIsRestoredClosed() throws Exception {
        run(table("alerts", Map.of("1", alert(1, false))));
        assertThat(rowsAfterRun("alerts", Map.of()))
                .as("while nothing knows its end")
                .containsValue(alert(1, false));

        Map<String, String> closed = Map.of("1", alert(2, true, "all rescued"));
        contents.put(new BackupItem(DroppedAlerts.ITEM, "1-" + START, 1, 0), BackupEndpoints.partOf(closed, 0, 1));

        assertThat(rowsAfterRun("alerts", Map.of())).isEqualTo(closed);
    }

    @Test
    void alertsThatOverflowBetweenTheListingAndTheReadOfTheirTableAreCopied() throws Exception {
        var file = new BackupItem("overflow-alerts-all-1-2-1-0123456789abcdef", BackupItem.FINAL, 1, 0);
        contents.put(file, new byte[] {1});
        contents.put(BackupEndpoints.OVERFLOWN_ALERTS, BackupEndpoints.partOf(Map.of(file.id(), ""), 0, 1));

        assertThat(run(table("alerts", Map.of())).manifest().laterItems())
                .containsExactly(file)
                .allMatch(folder::isIntact);
    }

    @Test
    void theSeamBetweenTwoHistoriesOfTheTracksIsAGap() throws Exception {
        ClusterState oldDisk = registry;
        registry = new Leaps(registry).to(100);
        run();
        long lastRun = now - 1;
        registry = new Leaps(oldDisk).to(200);
        stalls = List.of(minutes(1, 5));
        now = minute(6);

        assertThat(run().manifest().gaps().trails()).containsExactly(new Period(lastRun + 1, minute(5)));
    }

    @Test
    void aCloseAndANoteThatTheClusterHasLostAreLoadedFirst() throws Exception {
        run(table("alerts", Map.of("a", alert(2, true, "all rescued"))));

        for (int again = 0; again < 2; again++) {
            assertThat(versionsAfterRun("alerts", Map.of("a", alert(900, false, "any news yet?")))
                            .getFirst())
                    .isEqualTo(Map.of("a", alert(2, true, "all rescued", "any news yet?")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "sectors", "notes", "holds", "audit"})
    void whatARewindHasCostStaysUntilItIsChangedAndWhatWasDeletedDoesNot(String name) throws Exception {
        ClusterState oldDisk = registry;
        run(table(name, Map.of("deleted", "", "edited", "first")));
        registry = new Leaps(registry).to(100);
        Map<String, String> whole = Map.of("added", "", "edited", "second");
        assertThat(rowsAfterRun(name, whole)).isEqualTo(whole);

        registry = new Leaps(oldDisk).to(200);
        assertThat(run(table(name, Map.of("edited", "first"))).lostRows())
                .isEqualTo(Map.of("table-" + name, List.of("added", "edited")));

        assertThat(rowsAfterRun(name, Map.of("edited", "first"))).isEqualTo(whole);
        assertThat(rowsAfterRun(name, Map.of())).containsOnlyKeys("added");
    }

    @Test
    void anEditBetweenARewindAndTheNextRunIsWhatIsRestored() throws Exception {

        rowsAfterRun("orders", edit("orders", Map.of("edited", "first", "deleted", "first", "left", "first")));
        ClusterState oldDisk = registry;
        registry = new Leaps(registry).to(100);
        rowsAfterRun("orders", edit("orders", Map.of("edited", "lost", "left", "lost")));
        registry = new Leaps(oldDisk).to(200);

        assertThat(rowsAfterRun("orders", edit("orders", Map.of("edited", "newest"), "deleted")))
                .isEqualTo(Map.of("edited", "newest", "left", "lost"));
    }

    @Test
    void whatWasDeletedBeforeARewindStaysSoUntilItIsPutAgain() throws Exception {
        edit(Tables.LEVELS, Map.of("cluster", "3"));
        Map<String, String> revived = edit("orders", Map.of("list", "detain"));
        ClusterState oldDisk = registry;
        rowsAfterRun("orders", edit("orders", Map.of(), "list"));
        registry = new Leaps(oldDisk).to(200);

        assertThat(run(table("orders", revived)).lostRows()).containsValue(List.of("list"));
        assertThat(rowsAfterRun("orders", edit("orders", Map.of("zone", "new"))))
                .containsOnlyKeys("zone");
        assertThat(rowsAfterRun("orders", edit("orders", revived))).containsOnlyKeys("zone", "list");
    }

    @Test
    void nothingIsLeftOutWhenTheRightDiskComesBackAfterAnOldOne() throws Exception {
        edit(Tables.LEVELS, Map.of("cluster", "3"));
        ClusterState oldDisk = registry;
        Map<String, String> live = edit("orders", Map.of("zone", "live"));
        ClusterState rightDisk = registry;
        registry = new Leaps(oldDisk).to(200);
        run(table("orders", Map.of()));
        registry = new Leaps(rightDisk).to(300);

        assertThat(rowsAfterRun("orders", live)).isEqualTo(live);
    }

    @Test
    void aSecondAndDeeperRewindBringsBackNoOlderRow() throws Exception {
        ClusterState oldest = registry;
        ClusterState older = new Leaps(oldest).to(100);
        registry = new Leaps(older).to(200);
        run(table("orders", Map.of("zone", "third")));
        registry = new Leaps(older).to(300);
        run(table("orders", Map.of("zone", "second")));
        registry = new Leaps(oldest).to(400);

        assertThat(rowsAfterRun("orders", Map.of("zone", "first"))).containsEntry("zone", "third");
    }

    @Test
    void theNewerOfTwoLastKnownPositionsStays() throws Exception {
        run(table("last-known", Map.of("a", "[2,0,0]", "b", "[2,0,0]")));

        assertThat(rowsAfterRun("last-known", Map.of("a", "[1,0,0]", "b", "[3,0,0]")))
                .isEqualTo(Map.of("a", "[2,0,0]", "b", "[3,0,0]"));
    }

    private Map<String, String> edit(String table, Map<String, String> puts, String... removals) {
        registry = registry.after(new Entry(registry.version(), new Change.TableEdit(table, puts, Set.of(removals))));
        return registry.table(table);
    }

    @Test
    void tablesThatAnEarlierReleaseWouldRefuseAreKeptOutOfItsSight() throws Exception {
        run(table("names", Map.of()), table("notes", Map.of()));
        laterItems = List.of(table("notes", Map.of("n", "")));

        run(table("names", Map.of()));

        Manifest saved = folder.requireManifest();
        assertThat(saved.items()).map(BackupItem::id).containsExactly("table-names");
        assertThat(saved.allItems()).containsAll(laterItems).allMatch(folder::isIntact);
    }

    @Test
    void aNameThatTheClusterHasLostOutranksTheOneBeforeIt() throws Exception {
        Map<String, String> renamed = Map.of(
                "cX", stored(1, "NEW"), "pX", stored(1, past(minute(1) + 9, "OLD")), "hX", stored(2, "70 90 12"));
        Map<String, String> rewound = Map.of("cX", stored(1, "OLD"), "hX", stored(1, "70 80 12"));
        run(table("names", renamed));

        assertThat(namesAfterRun(rewound)).isEqualTo(renamed);
        assertThat(namesAfterRun(rewound)).isEqualTo(renamed);
    }

    @Test
    void aLostNameStaysInThePastOnceTheClusterHearsAnother() throws Exception {
        String first = past(minute(1), "OLD");
        run(table("names", Map.of("cX", stored(1, "NEW"), "pX", stored(1, first), "cY", stored(1, "ONLY"))));
        Map<String, String> since =
                Map.of("cX", stored(5, "THIRD"), "pX", stored(5, past(minute(5), "OLD")), "cY", stored(6, "NEXT"));
        Map<String, String> both = Map.of(
                "cX", stored(5, "THIRD"),
                "pX", stored(5, first + past(minute(5), "NEW")),
                "cY", stored(6, "NEXT"),
                "pY", stored(6, past(minute(6), "ONLY")));

        assertThat(namesAfterRun(since)).isEqualTo(both);
        assertThat(namesAfterRun(since)).isEqualTo(both);
    }

    @Test
    void aNameFromAFastClockDoesNotOutrankTheOneThatReplacedIt() throws Exception {
        run(table("names", Map.of("cX", stored(600, "OLD"))));
        Map<String, String> renamed = Map.of("cX", stored(1, "NEW"), "pX", stored(1, past(minute(1), "OLD")));

        assertThat(namesAfterRun(renamed)).isEqualTo(renamed);
    }

    @Test
    void whatExpiresWhileItRunsIsAGapForGood() throws Exception {
        BackupItem gone = segment(2, "b");
        contents.remove(gone);
        var trails = new BackupItem("trails-%d-0".formatted(minute(1)), "final9", 1, 0);
        var expected = new Gaps(List.of(minutes(2, 3)), List.of(minutes(1, 2)));

        assertThat(run(segment(1, "a"), gone, trails).missed()).isEqualTo(expected);
        assertThat(run(segment(3, "c")).missed()).isEqualTo(Gaps.NONE);
        assertThat(folder.manifest().orElseThrow().gaps()).isEqualTo(expected);
    }

    @Test
    void whatExpiredBetweenTwoRunsIsAGapButNotWhatTheFirstHadCopied() throws Exception {
        run(segment(1, "a"), segment(2, "b"));
        expiry = new Expiry(3, minute(3));
        now = minute(4);
        assertThat(run(segment(3, "c")).missed()).isEqualTo(Gaps.NONE);

        expiry = new Expiry(30, minute(30));
        trailsFrom = minute(15);
        now = minute(31);
        assertThat(run().missed())
                .isEqualTo(new Gaps(List.of(new Period(minute(4) - 35_000, minute(30) - 1)), List.of(minutes(3, 15))));
        assertThat(run().missed()).isEqualTo(Gaps.NONE);
    }

    @Test
    void aRunUnderAFastClockDoesNotNarrowTheGapThatFollows() throws Exception {
        now = minute(600);
        run(segment(1, "a"), segment(2, "b"));
        expiry = new Expiry(30, minute(30));
        trailsFrom = minute(15);
        now = minute(31);

        assertThat(run().missed())
                .isEqualTo(new Gaps(List.of(new Period(minute(3) - 35_000, minute(30) - 1)), List.of(minutes(2, 15))));
    }

    @Test
    void whatAnOldReleaseCopiedFromAQuietShardIsNoGapOnceItExpires() throws Exception {
        var old = new BackupItem(segment(1, "a").id(), "open", 1, 0);
        BackupFolder.write(folder.fileOf(old, 0), new byte[1]);
        folder.save(new Manifest(1, "coast", minute(10), 0, List.of(old), Gaps.NONE));
        expiry = new Expiry(2, minute(2));
        now = minute(11);

        assertThat(run().missed()).isEqualTo(Gaps.NONE);
        assertThat(run().missed()).isEqualTo(Gaps.NONE);
    }

    @Test
    void aFileThatCannotBeReadIsNamedAndCopiedAgain() throws Exception {
        BackupItem item = segment(1, "a");
        run(item);
        List<Path> unreadable = List.of(folder.fileOf(item, 0), folder.path().resolve("manifest"));
        for (Path file : unreadable) {
            Files.delete(file);
            Files.createSymbolicLink(file, file);
        }

        assertThat(run(item).damaged()).isEmpty();
        assertThat(folder.isIntact(item)).isTrue();
        unreadable.forEach(file -> assertThat(warnings).anyMatch(line -> line.startsWith(file + " cannot be read")));
    }

    @Test
    void partsOutliveALostManifest() throws Exception {
        BackupItem expired = segment(1, "a");
        run(expired);
        Files.delete(folder.path().resolve("manifest"));
        Files.delete(folder.path().resolve("manifest.copy"));
        run(segment(2, "b"));

        assertThat(folder.isIntact(expired)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLastCopyThatCannotBeReadIsNamedAndKept(int runsSinceTheRewind) throws Exception {
        ClusterState oldDisk = registry;
        registry = new Leaps(registry).to(100);
        run(table("orders", Map.of("cable", "")));
        registry = new Leaps(oldDisk).to(200);
        for (int each = 0; each < runsSinceTheRewind; each++) {
            run(table("orders", Map.of()));
        }
        BackupItem last = folder.requireManifest().items().getLast();
        Path file = folder.fileOf(last, 0);
        byte[] sound = Files.readAllBytes(file);
        Files.writeString(file, "damaged");
        for (int again = 0; again < 2; again++) {
            assertThat(run(table("orders", Map.of("pier", ""))).damaged()).containsExactly(last);
            assertThat(file).exists();
        }

        Files.write(file, sound);
        assertThat(rowsAfterRun("orders", Map.of())).containsOnlyKeys("cable");
    }

    @Test
    void aDamagedTableIsCopiedAgainButOneThatMayBeSoundIsKept() throws Exception {
        BackupItem zones = table("orders", Map.of("cable", ""));
        BackupItem names = table("names", Map.of("n1", "ARGO"));
        run(zones, names);
        Files.writeString(folder.fileOf(zones, 0), "damaged");
        Path file = folder.fileOf(names, 0);
        Path aside = Files.move(file, folder.path().resolve("aside"));
        Files.createSymbolicLink(file, file);
        assertThat(run(table("orders", Map.of()), table("names", Map.of())).damaged())
                .containsExactly(names);

        Files.delete(file);
        Files.move(aside, file);
        assertThat(namesAfterRun(Map.of())).containsOnlyKeys("n1");
    }

    private BackupRun.Outcome run(BackupItem... items) throws IOException, InterruptedException {
        var listing = new Listing(
                "coast",
                ++now - 1,
                expiry.before(),
                List.of(items),
                List.of(expiry),
                trailsFrom,
                new Gaps(List.of(), List.of(), List.of(), stalls),
                laterItems,
                new Leaps(registry).lineage(),
                Edits.in(registry));
        return new BackupRun(folder, folder.manifest(), listing, (item, _) -> contents.getOrDefault(item, new byte[0]))
                .run();
    }

    private Map<String, String> namesAfterRun(Map<String, String> ofCluster) throws Exception {
        return rowsAfterRun("names", ofCluster);
    }

    /** As a restore loads them. */
    private Map<String, String> rowsAfterRun(String name, Map<String, String> ofCluster) throws Exception {
        var rows = new HashMap<String, String>();
        versionsAfterRun(name, ofCluster).forEach(rows::putAll);
        return rows;
    }

    private List<Map<String, String>> versionsAfterRun(String name, Map<String, String> ofCluster) throws Exception {
        return run(table(name, ofCluster)).manifest().items().stream()
                .flatMap(item -> folder.read(item).orElseThrow().stream())
                .map(part -> Change.readTable(new ByteReader(part)))
                .toList();
    }

    /** A longer note is a later one. */
    private static String alert(long version, boolean isClosed, String... notes) {
        var alert = new AlertDraft(1, Cause.DISTRESS, Priority.EMERGENCY, START, new Alert.Origin(0, 1, START));
        alert.version = version;
        alert.closed = isClosed ? new Alert.Mark("officer", START) : null;
        Stream.of(notes).forEach(note -> alert.notes.add(new Alert.Note("officer", START + note.length(), note)));
        return Base64.getEncoder().encodeToString(AlertCodec.encode(alert.toAlert()));
    }

    private static String stored(int minute, String text) {
        return "2" + minute(minute) / 60_000 + "------" + text;
    }

    private static String past(long until, String callsign) {
        return "c0" + Long.toString(until, 36) + "00" + callsign.length() + callsign;
    }

    private BackupItem segment(int number, String firstLane) {
        Period span = minutes(number, number + 1);
        var item = new BackupItem(
                "observations-%d-0-%d".formatted(span.from(), number), "whole." + firstLane.length(), 1, 0, span);
        ByteBuffer[] lanes = new ByteBuffer[Lanes.COUNT];
        Arrays.setAll(lanes, lane -> StandardCharsets.UTF_8.encode(lane == 0 ? firstLane : ""));
        var copy = new SegmentCopy(span.from(), new Span(span.from(), span.to()), lanes);
        contents.put(item, ByteWriter.bytesOf(out -> copy.write(out.putByte(1))));
        return item;
    }

    private BackupItem table(String name, Map<String, String> entries) {
        var item = new BackupItem("table-" + name, "at" + now, 1, 0);
        contents.put(item, ByteWriter.bytesOf(out -> Change.writeTable(out, entries)));
        return item;
    }

    private static Period minutes(int first, int end) {
        return new Period(minute(first), minute(end) - 1);
    }

    private static long minute(int number) {
        return START + number * 60_000L;
    }
}
