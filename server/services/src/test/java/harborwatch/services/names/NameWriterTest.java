package harborwatch.services.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.UnknownFormatException;
import harborwatch.model.Voyage;
import harborwatch.services.ApiException;
import harborwatch.services.Spool;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.fakes.FakeSpool;
import harborwatch.stream.cluster.Peers;
import harborwatch.testing.KnownBug;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two nodes, each of which learns of the other's changes only when it asks the controller for something. */
@Timeout(60)
class NameWriterTest {
    private static final Grant NORTH = new Grant("a".repeat(64), "north", Role.SENSOR, List.of(), 0);
    private static final Grant SOUTH = new Grant("b".repeat(64), "south", Role.SENSOR, List.of(), 0);

    private final Map<String, Table> committed = new ConcurrentHashMap<>();
    private final AtomicInteger changes = new AtomicInteger();
    private volatile CompletableFuture<Void> controllerIsFree = CompletableFuture.allOf();
    private volatile long nowMs = System.currentTimeMillis();
    private volatile long term;
    private final Map<Integer, Peers.Responder> responders = new ConcurrentHashMap<>();
    private int lastNode;
    private final Node one = new Node();
    private final Node other = new Node();

    @Test
    void aNameThatWasStoredUnderAnotherSpellingIsFoundUntilItIsReplaced() {
        one.put(NORTH, new Name("MMSI:000000001", "ARGO", "SVQ", Hull.UNKNOWN, Voyage.UNKNOWN))
                .join();
        assertThat(one.directory.find(Identity.mmsi(1))).extracting(Name::name).isEqualTo("ARGO");

        one.put(NORTH, new Name(identity(1), "THETIS", null, Hull.UNKNOWN, Voyage.UNKNOWN))
                .join();
        assertThat(one.directory.find(Identity.mmsi(1)))
                .isEqualTo(new Name(identity(1), "THETIS", "SVQ", Hull.UNKNOWN, Voyage.UNKNOWN));
    }

    @Test
    void aRepeatedNumberDoesNotOutdateALateDestination() {
        var numbered = new Name(identity(1), "ARGO", null, Hull.UNKNOWN, new Voyage(9_074_729, 0, "", ""));
        var bound = new Name(identity(1), "ARGO", null, Hull.UNKNOWN, new Voyage(9_074_729, 0, "", "VOLOS"));
        long start = nowMs;
        one.put(NORTH, numbered).join();
        nowMs = start + 60_000;
        one.put(NORTH, numbered).join();

        var late = new NameWriter.Entry(bound, 40_000, true, false);
        one.directory
                .writer()
                .put(new NameWriter.Post(List.of(late), NORTH, List.of(NORTH), () -> {}))
                .join();

        assertThat(one.directory.find(Identity.mmsi(1))).isEqualTo(bound);
    }

    @Test
    void aLateVoyageGivesOnlyWhatNothingNewerHasStated() {
        long start = nowMs;
        putVoyage(one, new Voyage(0, 0, "", "NEW"), 0);
        nowMs = start + 120_000;
        putVoyage(one, new Voyage(0, 0, "", "NEW"), 0);

        putVoyage(other, new Voyage(0, 70, "", "BETWEEN"), 30_000);
        putVoyage(other, new Voyage(9_074_729, 60, "", "OLDEST"), 300_000);

        assertThat(other.directory.find(Identity.mmsi(1)))
                .extracting(Name::voyage)
                .isEqualTo(new Voyage(9_074_729, 70, "", "NEW"));
    }

    private static void putVoyage(Node node, Voyage voyage, long ageMs) {
        var entry = new NameWriter.Entry(new Name(identity(1), null, null, Hull.UNKNOWN, voyage), ageMs, true, false);
        node.directory
                .writer()
                .put(new NameWriter.Post(List.of(entry), NORTH, List.of(NORTH), () -> {}))
                .join();
    }

    @Test
    void aLateNameDoesNotReplaceOneThatWasRepeatedSince() {
        assertThat(afterALateNameBetweenRepeats(() -> one)).isEqualTo("FIRST");

        one.putLate(NORTH, 35_000, named(1, "NEWER")).join();
        assertThat(committedName(1)).isEqualTo("NEWER");
    }

    @Test
    void norDoesItAtANodeThatMissedTheRepeat() {
        assertThat(afterALateNameBetweenRepeats(Node::new)).isEqualTo("FIRST");
    }

    @Test
    void norOnceTheNodeThatTookTheRepeatIsDown() {
        assertThat(afterALateNameBetweenRepeats(() -> {
                    responders.remove(one.self());
                    return other;
                }))
                .isEqualTo("FIRST");
    }

    @Test
    void norAfterEveryNodeHasRestarted() {
        assertThat(afterALateNameBetweenRepeats(() -> {
                    responders.clear();
                    return new Node(one.disk);
                }))
                .isEqualTo("FIRST");
    }

    @Test
    void norOnceItsFileHasBeenJoinedWithMany() {
        assertThat(afterALateNameBetweenRepeats(() -> {
                    long start = nowMs;
                    for (int repeat = 0; repeat < RepeatsOnDisk.MOST_FILES + 2; repeat++) {
                        nowMs = start + repeat;
                        one.put(NORTH, named(2, "OTHER")).join();
                    }
                    responders.clear();
                    return new Node(one.disk);
                }))
                .isEqualTo("FIRST");
        assertThat(one.disk.some(Integer.MAX_VALUE)).hasSizeLessThan(RepeatsOnDisk.MOST_FILES);
    }

    private @Nullable String afterALateNameBetweenRepeats(Supplier<Node> takingTheLate) {
        long start = nowMs;
        for (int repeat = 1; repeat <= 2; repeat++) {
            one.put(NORTH, named(1, "FIRST")).join();
            nowMs = start + repeat * 60_000L;
        }
        takingTheLate.get().putLate(NORTH, 90_000, named(1, "BETWEEN")).join();
        return committedName(1);
    }

    @Test
    void aNameIsSavedThoughThisNodesOldCopyHasItAlready() {
        one.put(NORTH, named(1, "FIRST")).join();
        other.put(NORTH, named(1, "SECOND")).join();

        assertThat(one.put(NORTH, named(1, "FIRST"), named(2, "OTHER")).join()).isEmpty();

        assertThat(committedName(1)).isEqualTo("FIRST");
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aNameThatIsPostedAgainAfterALossOutranksTheLostOneInABackup(boolean restarts, boolean byItsHolder) {
        var right = new Name(identity(1), "ARGO", "SV1", new Hull(70, 100, 20));
        long start = nowMs;
        one.put(NORTH, right).join();
        Map<String, Table> oldDisk = Map.copyOf(committed);
        nowMs = start + 1;
        one.put(NORTH, new Name(identity(1), "GARBLED", "XX9", new Hull(30, 10, 2)))
                .join();
        Map<String, String> backup = one.table(NameDirectory.TABLE);
        long backedUpAt = start + 1;
        nowMs = start + 2;
        committed.putAll(oldDisk);
        term = restarts ? 0 : 1;
        Node node = restarts ? new Node() : one;
        node.sync().join();

        assertThat(node.put(byItsHolder ? NORTH : SOUTH, right).join()).isEmpty();

        Map<String, String> lost = LostNames.between(backup, backedUpAt, node.table(NameDirectory.TABLE));
        node.update(NameDirectory.TABLE, lost, Set.of()).join();
        assertThat(node.directory.findAt(Identity.mmsi(1), nowMs)).isEqualTo(right);
        assertThat(node.directory.findAt(Identity.mmsi(1), backedUpAt))
                .extracting(Name::name)
                .isEqualTo("GARBLED");
    }

    @Test
    void aNameIsFoundAtItsTimeAfterAHundredRenamings() {
        long start = nowMs;
        IntFunction<Name> nth = n -> new Name(identity(1), "NAME " + n, "C" + n / 30);
        for (int each = 0; each < 100; each++) {
            nowMs = start + each * 60_000L;
            (each % 3 == 0 ? one : other).put(NORTH, nth.apply(each)).join();
        }
        for (int each = 0; each < 100; each++) {
            assertThat(one.directory.findAt(Identity.mmsi(1), start + each * 60_000L))
                    .isEqualTo(nth.apply(each));
        }
        assertThat(one.directory.renamings(Identity.mmsi(1))).hasSize(99);
        assertThat(one.table(NameDirectory.TABLE)).hasSizeLessThan(12);
    }

    @Test
    void anIdentityThatIsRenamedAllDayCostsOthersNoFormerName() {
        long start = nowMs;
        rename(1, 50);
        rename(2, 6 * NamePages.MOST);
        assertThat(one.directory.findAt(Identity.mmsi(1), start))
                .extracting(Name::name)
                .isEqualTo(longName(0));
        assertThat(one.table(NameDirectory.TABLE).size()).isBetween(NamePages.MOST - 200, NamePages.MOST + 10);
    }

    @Test
    @KnownBug("former-names-are-bounded")
    void norItself() {
        long start = nowMs;
        rename(2, 6 * NamePages.MOST);
        assertThat(one.directory.findAt(Identity.mmsi(2), start))
                .extracting(Name::name)
                .isEqualTo(longName(0));
    }

    @Test
    void whenTheTableIsFullAForgottenNameLeavesItsTimeNameless() {
        long start = nowMs;
        rename(1, 2);
        // Each takes over 50 bytes, so a full table forgets some.
        Name[] crowd = IntStream.range(2, 2 + NameDirectory.MAX_BYTES / 50)
                .mapToObj(ship -> named(ship, longName(ship)))
                .toArray(Name[]::new);
        int known = 0;
        while (named(1, longName(0)).equals(one.directory.findAt(Identity.mmsi(1), start))) {
            one.put(SOUTH, Arrays.copyOfRange(crowd, known, known += 1_000)).join();
        }
        assertThat(known).isPositive();
        assertThat(one.directory.findAt(Identity.mmsi(1), start))
                .extracting(Name::name)
                .isNull();
        assertThat(one.directory.findAt(Identity.mmsi(1), nowMs))
                .extracting(Name::name)
                .isEqualTo(longName(1));
    }

    private void rename(int ship, int times) {
        for (int each = 0; each < times; each++) {
            one.put(NORTH, named(ship, longName(each))).join();
            nowMs = Math.incrementExact(nowMs);
        }
    }

    private static String longName(int number) {
        return Strings.padEnd(Integer.toString(number), Name.MAX_LENGTH, 'N');
    }

    @Test
    void aRepeatIsWrittenOnceInATermAndRenewsNoHoldOfAnother() {
        one.put(NORTH, named(1, "FIRST")).join();
        long start = nowMs;
        term = 1;
        for (int hour = 1; hour < 48; hour++) {
            nowMs = start + hour * 3_600_000L;
            one.put(SOUTH, named(1, "FIRST")).join();
        }
        assertThat(changes).hasValue(2);
        assertThat(one.put(SOUTH, named(1, "SECOND")).join()).isNotEmpty();

        nowMs = start + 48 * 3_600_000L;
        assertThat(one.put(SOUTH, named(1, "SECOND")).join()).isEmpty();
    }

    @Test
    void theFormatOfEarlierReleasesIsRead() {
        assertThat(StoredName.decode("230000000aaaaaaARGO"))
                .isEqualTo(new StoredName(30_000_000 * 60_000L, 30_000_000, "aaaaaa", "ARGO"));
    }

    @Test
    void aNameInALaterFormatIsNotTakenForNone() {
        assertThatThrownBy(() -> StoredName.decode("430000000aaaaaaARGO")).isInstanceOf(UnknownFormatException.class);
    }

    @Test
    void theLastOfOneRequestsNamesForAShipIsKept() {
        one.put(NORTH, named(1, "FIRST")).join();

        one.put(NORTH, named(1, "SECOND"), named(1, "FIRST")).join();

        assertThat(committedName(1)).isEqualTo("FIRST");
    }

    @Test
    void eachEarlierMomentHasTheNameOfItsTime() {
        long start = nowMs;
        one.put(NORTH, new Name(identity(1), null, "OLD")).join();
        for (int change = 0; change < 100; change++) {
            nowMs = start + change;
            one.put(NORTH, new Name(identity(1), "NAME " + change, change == 95 ? "NEW" : null))
                    .join();
        }

        for (int change = 0; change < 100; change++) {
            Name then = Objects.requireNonNull(one.directory.findAt(Identity.mmsi(1), start + change));
            assertThat(then.name()).isEqualTo("NAME " + change);
            assertThat(then.callsign()).isEqualTo(change < 95 ? "OLD" : "NEW");
        }
    }

    @Test
    void ofTwoTokensThatNameOneShipAtOnceTheFirstHoldsIt() {
        one.put(NORTH, named(1, "TRUE")).join();

        assertThat(other.put(SOUTH, named(1, "FORGED")).join()).containsExactly(named(1, "FORGED"));
        assertThat(committedName(1)).isEqualTo("TRUE");
    }

    @Test
    void postsThatWaitGoInOneChange() {
        controllerIsFree = new CompletableFuture<>();
        var posts = IntStream.range(0, 100)
                .mapToObj(ship -> one.put(NORTH, named(ship, "SHIP")))
                .toList();
        controllerIsFree.complete(null);

        assertThat(posts).allSatisfy(post -> assertThat(post.join()).isEmpty());
        assertThat(changes).hasValueBetween(1, 2);
        assertThat(committedName(99)).isEqualTo("SHIP");
    }

    @Test
    void namesThatARevocationHasOvertakenAreNotSaved() {
        committed.put(Tables.TOKENS, Table.copyOf(Map.of(NORTH.hash(), "revoked")));

        assertThatThrownBy(one.put(NORTH, named(1, "LATE"))::join).hasMessageContaining("revoked");
        assertThat(changes).hasValue(0);
    }

    @Test
    void aHundredThousandShipsKeepAllTheirPartsHoweverManyCameBefore() {
        int ships = 135_000;
        for (int first = 0; first < ships; first += 2_500) {
            Name[] names = IntStream.range(first, first + 2_500)
                    .mapToObj(ship -> new Name(identity(ship), "N".repeat(20), "C".repeat(7), new Hull(70, 399, 59)))
                    .toArray(Name[]::new);
            one.put(NORTH, names).join();

            long whole = IntStream.range(0, first + names.length)
                    .mapToObj(ship -> one.directory.find(Identity.mmsi(ship)))
                    .filter(name -> name != null
                            && name.name() != null
                            && name.callsign() != null
                            && name.hull().isKnown())
                    .count();
            assertThat(whole).isGreaterThanOrEqualTo(Math.min(100_000, first + names.length));
        }
        assertThat(Table.copyOf(one.table(NameDirectory.TABLE)).chars()).isLessThan(Registry.MAX_CHARS * 3L / 4);
    }

    private String committedName(int ship) {
        other.sync().join();
        return String.valueOf(Objects.requireNonNull(other.directory.find(Identity.mmsi(ship)))
                .name());
    }

    private static Name named(int ship, String name) {
        return new Name(identity(ship), name, null);
    }

    private static String identity(int ship) {
        return Objects.requireNonNull(Identity.text(Identity.mmsi(ship), null));
    }

    private final class Node implements Registry, Peers {
        private final int id = ++lastNode;
        private final Map<String, Table> copy = new ConcurrentHashMap<>();
        private final List<Runnable> watchers = new ArrayList<>();
        final NameDirectory directory = new NameDirectory(this, () -> Instant.ofEpochMilli(nowMs), () -> term);

        final Spool disk;

        Node() {
            this(new FakeSpool());
        }

        Node(Spool disk) {
            this.disk = disk;
            directory.repeats().keepIn(disk);
            directory.repeats().shareWith(this, responders::keySet);
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {}

        @Override
        public void listen(String channel, Listener listener) {}

        @Override
        public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
            return Objects.requireNonNull(responders.get(node)).onRequest(id, request);
        }

        @Override
        public void respond(String channel, Responder responder) {
            responders.put(id, responder);
        }

        CompletableFuture<List<Name>> put(Grant caller, Name... names) {
            return putLate(caller, 0, names);
        }

        CompletableFuture<List<Name>> putLate(Grant caller, long ageMs, Name... names) {
            List<NameWriter.Entry> entries = Stream.of(names)
                    .map(name -> new NameWriter.Entry(name, ageMs, true, true))
                    .toList();
            return directory.writer().put(new NameWriter.Post(entries, caller, List.of(NORTH, SOUTH), () -> {
                if (table(Tables.TOKENS).containsKey(caller.hash())) {
                    throw new ApiException(401, "revoked");
                }
            }));
        }

        @Override
        public Map<String, String> table(String name) {
            return copy.getOrDefault(name, Table.EMPTY);
        }

        @Override
        public CompletableFuture<Void> update(
                String table, Map<String, String> puts, Set<String> removals, List<Expected> expected) {
            return controllerIsFree.thenCompose(_ -> {
                for (Expected each : expected) {
                    String value =
                            committed.getOrDefault(each.table(), Table.EMPTY).get(each.key());
                    if (!Objects.equals(value, each.value())) {
                        throw new Refusal("it changed meanwhile");
                    }
                }
                changes.incrementAndGet();
                committed.put(table, committed.getOrDefault(table, Table.EMPTY).after(puts, removals));
                return sync();
            });
        }

        @Override
        public CompletableFuture<Void> sync() {
            copy.putAll(committed);
            watchers.forEach(Runnable::run);
            return CompletableFuture.allOf();
        }

        @Override
        public void watch(String table, Runnable listener) {
            watchers.add(listener);
        }
    }
}
