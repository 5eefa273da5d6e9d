package harborwatch.feeds.asterix;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/** Dates each record, follows each source's site and antenna, and holds back plots that came before their site. */
final class Reports {
    /** A radar sends its site once a turn, and none takes this long over one. */
    private static final long MAX_HOLD_MS = 15_000;

    private static final int MAX_HELD_BYTES = 2 << 20;
    private static final int NORTH_MARKER = 1;
    private static final int SECTOR_CROSSING = 2;
    private static final Skip SERVICE_MESSAGE = Skip.noPosition("a radar's north marker, sector or status message");
    private static final Skip BAD_TIME = Skip.damaged("the time of day is missing or beyond 24 hours");

    private record Held(Source source, String host, byte[] bytes, long timeMs, String place) {}

    /** By host and sensor, the source that last announced a site on any of a feed's sockets. */
    private record Announcers(Map<String, Source> bySensor) {}

    private final Map<String, Source> announcers;
    private final Decoding out;
    private final Supplier<String> place;
    private final DayClock clock;
    private final Targets targets;
    private final Map<Integer, Source> sources = new Recent<>(1024);
    private final Queue<Held> held = new ArrayDeque<>();
    private int heldBytes;

    Reports(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        announcers = out.shared()
                .get(Announcers.class, () -> new Announcers(Collections.synchronizedMap(new Recent<>(1024))))
                .bySensor;
        this.clock = new DayClock(out);
        this.targets = new Targets(out);
    }

    void decode(DataRecord record) {
        int sourceCode = record.unsigned(10, 0, 2);
        long timeMs = time(record);
        if (timeMs == NO_TIME) {
            out.skip(record.category() == Category.CAT034 ? SERVICE_MESSAGE : BAD_TIME, place);
            return;
        }
        Skip objection = Flags.objection(record);
        if (objection != null) {
            if (Flags.doubtsOnlyPosition(objection)) {
                String family = record.category() == Category.CAT021
                        ? "adsb"
                        : record.category() == Category.CAT062 ? "tracks" : "radar";
                targets.withoutPosition(record, source(family, sourceCode), timeMs, objection, place);
            } else {
                out.skip(objection, place);
            }
            return;
        }
        switch (record.category()) {
            case CAT010 -> targets.surfaceReport(record, source("radar", sourceCode), timeMs, place);
            case CAT021 -> targets.adsbReport(record, source("adsb", sourceCode), timeMs, place);
            case CAT034 -> onServiceMessage(record, source("radar", sourceCode), timeMs);
            case CAT048 -> onPlot(record, source("radar", sourceCode), timeMs);
            case CAT062 -> targets.systemTrack(record, source("tracks", sourceCode), timeMs, place);
        }
    }

    void finish() {
        while (!held.isEmpty()) {
            release(held.remove());
        }
    }

    private long time(DataRecord record) {
        int item = switch (record.category()) {
            case CAT010, CAT048 -> 140;
            case CAT021 -> record.has(71) ? 71 : record.has(73) ? 73 : 77;
            case CAT034 -> 30;
            case CAT062 -> 70;
        };
        return record.has(item) ? clock.timeOf(record.unsigned(item, 0, 3)) : out.arrivalMs();
    }

    private Source source(String family, int code) {
        int key = family.charAt(0) << 16 | code;
        Source source = sources.get(key);
        if (source == null) {
            source = new Source(out, family, code);
            sources.put(key, source);
        }
        return source;
    }

    private void onServiceMessage(DataRecord record, Source radar, long timeMs) {
        radar.hasServiceMessages = true;
        int type = record.has(0) ? record.unsigned(0, 0, 1) : 0;
        if (record.has(41)) {
            radar.antenna.statePeriod(record.unsigned(41, 0, 2) * 1000.0 / 128);
        }
        if (type == NORTH_MARKER) {
            radar.antenna.mark(timeMs, 0);
        } else if (type == SECTOR_CROSSING && record.has(20)) {
            radar.antenna.mark(timeMs, record.unsigned(20, 0, 1) * 360.0 / 256);
        }
        if (record.has(120)) {
            boolean wasUnknown = radar.frame() == null;
            double lat = record.signed(120, 2, 3) * Targets.DEGREES_24;
            radar.announce(new Site(lat, record.signed(120, 5, 3) * Targets.DEGREES_24, record.signed(120, 0, 2)));
            announcers.put(Decoding.hostOf(out.link()) + " " + radar.sensor.name(), radar);
            if (wasUnknown && radar.frame() != null) {
                held.stream().filter(plot -> plot.source.equals(radar)).forEach(this::release);
                held.removeIf(plot -> plot.source.equals(radar));
            }
        }
        out.skip(SERVICE_MESSAGE, place);
    }

    private void onPlot(DataRecord record, Source radar, long timeMs) {
        radar.hasPlots = true;
        if (radar.frame() == null) {
            var plot = new Held(radar, Decoding.hostOf(out.link()), record.copyOfBytes(), timeMs, place.get());
            held.add(plot);
            heldBytes += plot.bytes.length;
        } else {
            targets.plot(record, radar, timeMs, place);
        }
        while (!held.isEmpty()
                && (held.element().source.frame() != null
                        || heldBytes > MAX_HELD_BYTES
                        || timeMs - held.element().timeMs > MAX_HOLD_MS)) {
            release(held.remove());
        }
    }

    private void release(Held plot) {
        heldBytes -= plot.bytes.length;
        plot.source.borrowSite(announcers.get(plot.host + " " + plot.source.sensor.name()));
        var record = new DataRecord();
        record.locate(Category.CAT048, plot.bytes, 0, plot.bytes.length);
        targets.plot(record, plot.source, plot.timeMs, plot::place);
    }
}
