package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.LineDecoder;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** AIS as NMEA 0183 sentences, {@code !AIVDM,total,number,id,channel,payload,fill*checksum}, from any talker. */
public final class AisDecoder extends LineDecoder {
    private static final int TYPE_OFFSET = "!AI".length();
    private static final int FIELDS_OFFSET = "!AIVDM,".length();
    private static final int CHARS_IN_A_WORD = 10;
    private static final Skip COMMENT = Skip.noPosition("a comment");
    static final Skip OTHER_SENTENCE = Skip.noPosition("an NMEA sentence that is not AIS");

    private static final Skip NOT_NMEA = Skip.damaged("not an NMEA sentence");
    private static final Skip BAD_CHECKSUM = Skip.damaged("the checksum is wrong or missing");
    private static final Skip RUN_ON =
            Skip.damaged("more sentences follow on the same line, with other text between them");
    private static final Skip MALFORMED = Skip.damaged("the sentence's fields are malformed");
    private static final Skip BAD_PAYLOAD = Skip.damaged("the payload is too long or has an illegal character");

    private final Map<String, Envelope> envelopes = new Recent<>(4096);
    private final Fragments fragments = new Fragments(this::skip);
    private final AisMessages messages = new AisMessages(out, place);
    private final MarineRadars radars = new MarineRadars(out, place);
    private final Bits bits = new Bits();
    /** By link, the alert that an expansion would belong to. */
    private final Map<String, @Nullable SelectiveCall> lastCalls = new Recent<>(1024);

    /** That of the link which is being read. */
    private Envelope envelope = new Envelope(out, place);

    public AisDecoder(Decoding out) {
        super(out);
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        if (bytes[from] == '#') {
            skip(COMMENT);
            return;
        }
        int start = sentenceStart(bytes, from, to);
        if (start == to && bytes[to - 1] != '\\') {
            skip(NOT_NMEA);
            return;
        }
        envelope = envelopes.computeIfAbsent(out.link(), _ -> new Envelope(out, place));
        if (start > from) {
            envelope.readPrefix(bytes, from, start);
        }
        if (start < to) {
            onSentence(bytes, start, to);
        }
    }

    /** Datagrams that are saved to a file, or passed to a connection, often have nothing between them. */
    @Override
    protected boolean beginsMessage(byte[] bytes, int lineStart, int at) {
        if ((bytes[at] != '!' && bytes[at] != '$' && bytes[at] != '\\') || at - lineStart < FIELDS_OFFSET) {
            return false;
        }
        int star = at - (bytes[at - 1] == ' ' ? 4 : 3);
        return bytes[star] == '*'
                && (sentenceStart(bytes, lineStart, star) < star || followsTagBlock(bytes, lineStart, star));
    }

    /** A link that is joined inside a tag block has the block's end without its start. */
    private static boolean followsTagBlock(byte[] bytes, int from, int to) {
        int next = Ascii.find(bytes, from, to, '\\') + 1;
        return next < to && (bytes[next] == '!' || bytes[next] == '$');
    }

    @Override
    protected boolean isWhole(byte[] bytes, int from, int to) {
        int start = sentenceStart(bytes, from, to);
        return start < to && Nmea.isSound(bytes, start + 1, Ascii.find(bytes, start, to, '*'), to);
    }

    @Override
    public void finish() {
        fragments.finish();
        messages.finish();
        radars.finish();
    }

    private static int sentenceStart(byte[] bytes, int from, int to) {
        boolean inTagBlock = false;
        int at = from;
        while (at < to && (inTagBlock || (bytes[at] != '!' && bytes[at] != '$'))) {
            inTagBlock ^= bytes[at++] == '\\';
        }
        return at;
    }

    private void onSentence(byte[] bytes, int start, int to) {
        int star = Ascii.find(bytes, start, to, '*');
        boolean awaitsPart = false;
        if (!Nmea.isSound(bytes, start + 1, star, to)) {
            skip(BAD_CHECKSUM);
        } else if (Ascii.startsWith(bytes, start, star, "$PGHP,")) {
            envelope.readPghp(bytes, start, star);
            return;
        } else if (isOfType(bytes, start, star, "VDM,") || isOfType(bytes, start, star, "VDO,")) {
            readSuffix(bytes, star, to);
            awaitsPart = onAisSentence(bytes, start, star);
        } else {
            readSuffix(bytes, star, to);
            resume(false);
            if (isOfType(bytes, start, star, "DSC,") || isOfType(bytes, start, star, "DSE,")) {
                onSelectiveCall(bytes, start, star);
            } else {
                onOtherSentence(bytes, start, star);
            }
        }
        envelope.clear(awaitsPart);
    }

    private void resume(boolean isLaterPart) {
        envelope.resume(isLaterPart);
        if (envelope.timeMs() == NO_TIME) {
            out.onSource(envelope.source());
        }
    }

    private static boolean isOfType(byte[] bytes, int start, int star, String type) {
        return Ascii.startsWith(bytes, start + TYPE_OFFSET, star, type);
    }

    private void onOtherSentence(byte[] bytes, int start, int star) {
        boolean isRmc = isOfType(bytes, start, star, "RMC,");
        if (receivedMs() == NO_TIME && (isRmc || isOfType(bytes, start, star, "ZDA,"))) {
            long statedMs = envelope.satelliteTime(bytes, start, star, isRmc);
            messages.onStatedTime(AisClock.OWN_RECEIVER, statedMs);
            radars.onStatedTime(statedMs);
        }
        radars.read(bytes, start, star, envelope.source(), envelope.timeMs());
    }

    private void onSelectiveCall(byte[] bytes, int start, int star) {
        var fields = new Fields();
        fields.split(bytes, start, star, ',');
        boolean expands = fields.text(0).endsWith("DSE");
        SelectiveCall last = lastCalls.get(out.link());
        SelectiveCall call =
                !expands ? SelectiveCall.ofDistress(fields) : last == null ? null : last.expandedBy(fields);
        if (call != null || !expands) {
            lastCalls.put(out.link(), call);
        }
        if (call == null) {
            skip(OTHER_SENTENCE);
        } else {
            messages.onCall(call, receivedMs(), envelope.timeMs() == NO_TIME);
        }
    }

    private void readSuffix(byte[] bytes, int star, int to) {
        if (star + 3 < to) {
            if (Ascii.find(bytes, sentenceStart(bytes, star, to), to, '*') < to) {
                skip(RUN_ON);
            }
            envelope.readSuffix(bytes, star + 3, to);
        }
    }

    private long receivedMs() {
        return envelope.timeMs() == NO_TIME ? out.arrivalMs() : envelope.timeMs();
    }

    /** True if more parts of its message are to come. */
    private boolean onAisSentence(byte[] bytes, int start, int star) {
        int at = start + FIELDS_OFFSET;
        int idStart = at + "1,1,".length();
        int payloadStart = Ascii.find(bytes, Ascii.find(bytes, idStart, star, ',') + 1, star, ',') + 1;
        int payloadEnd = Ascii.find(bytes, payloadStart, star, ',');
        if (payloadEnd >= star || bytes[at + 1] != ',' || bytes[at + 3] != ',') {
            skip(MALFORMED);
            return false;
        }
        int total = bytes[at] - '0';
        int number = bytes[at + 2] - '0';
        resume(number > 1);
        long receivedMs = receivedMs();
        if (number < 1 || number > total || total > 9) {
            skip(MALFORMED);
        } else if (total == 1) {
            onPayload(bytes, payloadStart, payloadEnd, receivedMs);
        } else {
            String key = out.link()
                    + envelope.fragmentKey()
                    + new String(bytes, start, FIELDS_OFFSET + 1, ISO_8859_1)
                    + new String(bytes, idStart, payloadStart - idStart, ISO_8859_1);
            byte[] part = Arrays.copyOfRange(bytes, payloadStart, payloadEnd);
            byte[] whole = fragments.add(key, number, total, part, receivedMs);
            if (whole != null) {
                onPayload(whole, 0, whole.length, receivedMs);
            }
        }
        return number < total;
    }

    private void onPayload(byte[] bytes, int from, int to, long receivedMs) {
        if (!unarmour(bytes, from, to)) {
            skip(BAD_PAYLOAD);
        } else if (RelayedAis.isOwn(bits)) {
            skip(Skip.OUR_OWN);
        } else {
            if (out.isLate() && envelope.timeMs() == NO_TIME) {
                out.assume(
                        "some late sentences have no time, so they are dated by their arrival; have the relay add tag blocks");
            }
            messages.decode(bits, envelope.source(), receivedMs, envelope.timeMs() == NO_TIME);
        }
    }

    private boolean unarmour(byte[] bytes, int from, int to) {
        if ((to - from) * 6 > Bits.CAPACITY) {
            return false;
        }
        bits.clear();
        int illegal = 0;
        for (int at = from; at < to; at += CHARS_IN_A_WORD) {
            int count = Math.min(CHARS_IN_A_WORD, to - at);
            long word = 0;
            for (int i = 0; i < count; i++) {
                int value = Nmea.unarmour(bytes[at + i]);
                illegal |= value;
                word = word << 6 | value;
            }
            bits.append(word, 6 * count);
        }
        return illegal >= 0;
    }
}
