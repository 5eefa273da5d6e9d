package harborwatch.simulator.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.decode.Bits;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.Consumer;

/** The simulated ships' transmissions as a shore network relays them: NMEA sentences behind tag blocks. */
final class AisWire {
    private static final long NAME_EVERY_MS = 360_000;
    private static final String MMSI = "mmsi:";

    private final Int2LongMap namedAtMs = new Int2LongOpenHashMap();
    private int multiPartMessages;

    /** Gives the sentences of each row that has an MMSI. */
    void encode(Observations rows, Consumer<byte[]> out) {
        for (int row = 0; row < rows.size(); row++) {
            String identity = Identity.text(rows.identity[row], rows.identityText[row]);
            if (identity != null && identity.startsWith(MMSI)) {
                out.accept(sentences(rows, row, Integer.parseInt(identity.substring(MMSI.length())))
                        .getBytes(US_ASCII));
            }
        }
    }

    private String sentences(Observations rows, int row, int mmsi) {
        long timeMs = rows.time[row];
        String receiver = rows.sensor[row].substring(rows.sensor[row].indexOf('-') + 1);
        String tags = AisSentences.tagBlock("s:" + receiver + ",c:" + timeMs / 1000);
        char channel = rows.seq[row] % 2 == 0 ? 'A' : 'B';
        Bits position = AisSentences.position(
                mmsi,
                timeMs,
                Degrees.fromE7(rows.latE7[row]),
                Degrees.fromE7(rows.lonE7[row]),
                rows.speedMps[row],
                rows.courseDeg[row]);
        String text = tags + AisSentences.sentences(position, channel, 0);
        if (timeMs - namedAtMs.get(mmsi) < NAME_EVERY_MS) {
            return text;
        }
        namedAtMs.put(mmsi, timeMs);
        Bits name = AisSentences.staticData(mmsi, "TESSALY " + mmsi % 1_000_000, "T" + mmsi % 1_000_000);
        return text + tags + AisSentences.sentences(name, channel, multiPartMessages++ % 10);
    }
}
