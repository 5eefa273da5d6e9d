package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.Sections;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping half of a record.
 *
 * @param tracksBorn how many track ids the shard has used, ever
 * @param savedIds the observations that this record admits, and ids that come with a cell
 * @param transfers new entries of the outbox
 * @param received by sender, the last transfer that this shard has consumed
 * @param delivered by receiver, the last transfer known to be committed there
 * @param ownership the shard's cell map, if this record changes it
 * @param sensorModels what the tracker has learnt about its sensors, or nothing if this record leaves that as it was
 * @param relays those that this record adds
 * @param overlaps it was cut before the record before it was committed
 * @param trackedUntilMs if no tracker has run for this record, the log time at which one last did, and else zero
 * @param level the cluster's, at which it was written. It never falls within a log.
 * @param arrivals none are listed in a record that 0.9.0 or an earlier release wrote
 * @param isOwnershipChecked since the log's last outage, all shards' maps have been found to agree with this one's
 */
public record Ledger(
        long tracksBorn,
        IdSet savedIds,
        List<Transfer> transfers,
        ShardCounters received,
        ShardCounters delivered,
        @Nullable CellMap ownership,
        byte[] sensorModels,
        @Nullable Doubt doubt,
        Relays relays,
        boolean overlaps,
        int level,
        List<Arrival> arrivals,
        long trackedUntilMs,
        boolean isOwnershipChecked) {
    /** The tracks born, and what is received and delivered. */
    private static final int COUNTS = 1;

    private static final int SAVED_IDS = 2;
    private static final int TRANSFERS = 3;
    private static final int OWNERSHIP = 4;
    private static final int SENSOR_MODELS = 5;
    private static final int DOUBT = 6;
    private static final int RELAYS = 7;
    private static final int OVERLAPS = 8;
    private static final int LEVEL = 9;
    private static final int ARRIVALS = 10;
    private static final int TRACKED_UNTIL = Sections.FIRST_OPTIONAL;
    private static final int OWNERSHIP_CHECKED = Sections.FIRST_OPTIONAL + 1;

    public Ledger with(IdSet ids) {
        return new Ledger(
                tracksBorn,
                ids,
                transfers,
                received,
                delivered,
                ownership,
                sensorModels,
                doubt,
                relays,
                overlaps,
                level,
                arrivals,
                trackedUntilMs,
                isOwnershipChecked);
    }

    public void write(ByteWriter out) {
        out.putSection(COUNTS, body -> {
            received.write(body.putVarint(tracksBorn));
            delivered.write(body);
        });
        out.putSection(SAVED_IDS, savedIds::write);
        out.putSection(TRANSFERS, body -> transfers.forEach(transfer -> transfer.write(body)));
        if (ownership != null) {
            out.putSection(OWNERSHIP, ownership::write);
        }
        out.putSection(SENSOR_MODELS, sensorModels);
        if (doubt != null) {
            out.putSection(DOUBT, doubt::write);
        }
        if (!relays.isEmpty()) {
            out.putSection(RELAYS, relays::write);
        }
        if (overlaps) {
            out.putSection(OVERLAPS, body -> body.putByte(1));
        }
        if (level > Levels.FIRST) {
            out.putSection(LEVEL, body -> body.putVarint(level));
        }
        out.putSection(ARRIVALS, body -> arrivals.forEach(arrival -> arrival.write(body)));
        if (trackedUntilMs != 0) {
            out.putSection(TRACKED_UNTIL, body -> body.putLong(trackedUntilMs));
        }
        if (isOwnershipChecked) {
            out.putSection(OWNERSHIP_CHECKED, body -> body.putByte(1));
        }
    }

    /** Takes the rest of the input. */
    public static Ledger read(ByteReader in) {
        return read(in, IdSet::read);
    }

    static Ledger read(ByteReader in, Function<ByteReader, IdSet> ids) {
        Sections sections = Sections.read("a record's ledger", in, ARRIVALS);

        ByteReader counts = sections.reader(COUNTS);
        return new Ledger(
                counts.getVarint(),
                ids.apply(sections.reader(SAVED_IDS)),
                allIn(sections.reader(TRANSFERS), Transfer::read),
                ShardCounters.read(counts),
                ShardCounters.read(counts),
                sections.has(OWNERSHIP) ? CellMap.read(sections.reader(OWNERSHIP)) : null,
                sections.copy(SENSOR_MODELS),
                sections.has(DOUBT) ? Doubt.read(sections.reader(DOUBT)) : null,
                sections.has(RELAYS) ? Relays.read(sections.reader(RELAYS)) : Relays.NONE,
                sections.has(OVERLAPS),
                sections.has(LEVEL) ? sections.reader(LEVEL).getVarintAsInt() : Levels.FIRST,
                allIn(sections.reader(ARRIVALS), Arrival::read),
                sections.has(TRACKED_UNTIL) ? sections.reader(TRACKED_UNTIL).getLong() : 0,
                sections.has(OWNERSHIP_CHECKED));
    }

    /** Copies what tells where tracks and cells are. */
    static void copyForReaders(ByteReader in, boolean withTransfers, ByteWriter out) {
        Sections sections = Sections.read("a record's ledger", in, ARRIVALS);
        out.putSection(COUNTS, sections.bytes(COUNTS));
        if (withTransfers) {
            out.putSection(TRANSFERS, sections.bytes(TRANSFERS));
        }
        out.putSection(OWNERSHIP, sections.bytes(OWNERSHIP)).putSection(ARRIVALS, sections.bytes(ARRIVALS));
    }

    static List<Arrival> readArrivals(ByteReader in) {
        return allIn(Sections.read("a record's ledger", in, ARRIVALS).reader(ARRIVALS), Arrival::read);
    }

    private static <T> List<T> allIn(ByteReader section, Function<ByteReader, T> item) {
        var items = new ArrayList<T>();
        while (section.remaining() > 0) {
            items.add(item.apply(section));
        }
        return items;
    }
}
