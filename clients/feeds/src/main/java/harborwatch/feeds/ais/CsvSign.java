package harborwatch.feeds.ais;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the brackets in the heading of a latitude or a longitude say of its sign. */
enum CsvSign {
    USUAL,
    /** As in "Lon (W)". */
    NEGATIVE,
    /** As in "Lon (west positive)". */
    REVERSED,
    NOT_UNDERSTOOD;

    private static final Pattern REMARK = Pattern.compile("[(\\[].*");
    /** A hyphen, and the sign of a number, are no words. */
    private static final Pattern WORD =
            Pattern.compile("[\\p{L}&&[^º]]+|\\+(?!\\d)|(?<!\\p{L})-(?!\\d)|-(?![\\p{L}\\d])");

    private static final Pattern NEUTRAL =
            Pattern.compile("deg(ree)?s?|dec(imal)?|d+|wgs|epsg|signed|is|are|for|of|in|to|or|and"
                    + "|values?|lat(itude)?|lon(g|gitude)?|lng|x|y|float|double");

    static CsvSign of(String heading) {
        Matcher remark = REMARK.matcher(heading.toLowerCase(Locale.ROOT).replace('−', '-'));
        String text = remark.find() ? remark.group() : "";
        boolean namesSouth = text.matches(".*\\bs\\b.*");
        if (!namesSouth && !Double.isNaN(CsvUnit.DEGREES.factor(text.replaceAll("[^\\p{L}\\d-]", "")))) {
            return USUAL;
        }
        var shape = new StringBuilder();
        WORD.matcher(text).results().forEach(word -> shape.append(symbolOf(word.group())));
        String said = shape.toString();
        if (said.matches("N?|NS|SN|[-+]{2}|(N\\+|\\+N|S-|-S)+")) {
            return USUAL;
        }
        return said.equals("S") ? NEGATIVE : said.matches("(S\\+|\\+S|N-|-N)+") ? REVERSED : NOT_UNDERSTOOD;
    }

    private static String symbolOf(String word) {
        return switch (word) {
            case "n", "north", "e", "east" -> "N";
            case "s", "south", "w", "west" -> "S";
            case "+", "positive", "pos", "plus" -> "+";
            case "-", "negative", "neg", "minus" -> "-";
            default -> NEUTRAL.matcher(word).matches() ? "" : "?";
        };
    }
}
