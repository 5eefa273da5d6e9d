package harborwatch.services.names;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The name or the callsign that an identity had until a time. The registry has all of one identity's in one text, oldest
 * first: for each the part's letter, nine digits of the time in base 36, three of the text's length, and the text.
 *
 * @param part {@link NameDirectory#NAME} or {@link NameDirectory#CALLSIGN}
 * @param text empty if it has been forgotten
 */
record PastName(String part, long until, String text) {
    /** About twenty callsigns. Two ships that share an identity rename it all day. */
    private static final int MAX_CHARS = 400;

    private static final int RADIX = 36;
    private static final int TIME_END = 10;
    private static final int LENGTH_END = 13;

    static List<PastName> decode(String all) {
        var names = new ArrayList<PastName>();
        for (int at = 0; at < all.length(); ) {
            int end = at + LENGTH_END + Integer.parseInt(all, at + TIME_END, at + LENGTH_END, 10);
            long until = Long.parseLong(all, at + 1, at + TIME_END, RADIX);
            names.add(new PastName(all.substring(at, at + 1), until, all.substring(at + LENGTH_END, end)));
            at = end;
        }
        return names;
    }

    /** Adds this to the earlier ones. Where the oldest must go, their time is left without a name, not with a later one. */
    String after(String earlier) {
        List<PastName> names = decode(earlier + encode());
        for (int at = 0; encode(names).length() > MAX_CHARS; at++) {
            PastName oldest = names.get(at);
            names.set(at, new PastName(oldest.part, oldest.until, ""));
            List<PastName> forgotten = names.subList(0, at);
            forgotten.removeIf(each -> each.part.equals(oldest.part));
            at = forgotten.size();
        }
        return encode(names);
    }

    /** With no name left but the times until which there were others, so that no later one stands for those. */
    static String forgotten(String all) {
        var last = new TreeMap<String, PastName>();
        decode(all).forEach(name -> last.put(name.part, new PastName(name.part, name.until, "")));
        return encode(last.values().stream()
                .sorted(Comparator.comparingLong(PastName::until))
                .toList());
    }

    private static String encode(List<PastName> names) {
        return names.stream().map(PastName::encode).collect(Collectors.joining());
    }

    private String encode() {
        String time = StoredName.digits(until, TIME_END - 1);
        return String.format(Locale.ROOT, "%s%s%03d%s", part, time, text.length(), text);
    }
}
