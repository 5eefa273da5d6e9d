package harborwatch.feeds.ais;

import harborwatch.feeds.text.Ascii;

/** The checksum of NMEA 0183, and the six-bit armour of its AIS payloads. */
final class Nmea {
    private Nmea() {}

    static int checksum(byte[] bytes, int from, int to) {
        int sum = 0;
        for (int at = from; at < to; at++) {
            sum ^= bytes[at];
        }
        return sum & 0xff;
    }

    /** True if the two digits after the star are the checksum of {@code bytes[from, star)}. */
    static boolean isSound(byte[] bytes, int from, int star, int to) {
        return star + 3 <= to && Ascii.hex(bytes, star + 1, star + 3) == checksum(bytes, from, star);
    }

    /** The six bits that a payload character stands for, or -1. */
    static int unarmour(int character) {
        if (character >= '0' && character <= 'W') {
            return character - '0';
        }
        return character >= '`' && character <= 'w' ? character - '8' : -1;
    }

    static char armour(int bits) {
        return (char) (bits < 40 ? bits + '0' : bits + '8');
    }
}
