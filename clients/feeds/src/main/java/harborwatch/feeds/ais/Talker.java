package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Decoding;

/**
 * A device that sends NMEA sentences.
 *
 * @param input as {@link Decoding#input} gives it
 * @param link as {@link Decoding#link} gives it
 * @param source from its tag blocks, or empty
 * @param id the two letters that open its sentences
 */
record Talker(String input, String link, String source, String id) {
    String host() {
        return Decoding.hostOf(link);
    }

    Talker onAnyPort() {
        return new Talker(input, host() + ":", source, id);
    }

    boolean sharesSourceWith(Talker other) {
        return link.equals(other.link) && source.equals(other.source);
    }
}
