package harborwatch.feeds.adsb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Emergency;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ModeSDecoderTest {
    private static final int ADDRESS = 0x4ca001;
    /** As C1 A1 C2 A2 C4 A4 X B1 D1 B2 D2 B4 D4. */
    private static final int SQUAWK_7700 = 0b0101010101010;

    @Test
    void aWrongFrameWithGoodParityPlacesNothingWhereverItFalls() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            int wrong = random.nextInt(12);
            int fadesUntil = wrong + random.nextInt(30);
            var log = new StringBuilder();
            for (int step = 0; step < 60; step++) {
                if (step == wrong) {
                    String frame = position(step, random.nextDouble(-60, 60), random.nextDouble(-180, 180));
                    log.append(frame.repeat(1 + random.nextInt(2)));
                } else if (step > fadesUntil || step < wrong || (step - wrong) % 2 == 1) {
                    log.append(position(step, 54.2, 7.6 + step * 1e-3));
                }
            }
            Heard heard = Heard.in(log.toString());

            assertThat(heard.rows.size()).as("seed %d", seed).isGreaterThan(18);
            for (int row = 0; row < heard.rows.size(); row++) {
                assertThat(Math.hypot(heard.lat(row) - 54.2, heard.lon(row) - 7.6))
                        .as("seed %d", seed)
                        .isLessThan(0.2);
            }
        }
    }

    @Test
    void anAircraftThatIsHeardSeldomOrFarFromBeforeIsStillPlaced() {
        Heard seldom = Heard.in(flight(0, 2, 54.2) + flight(200, 2, 54.3) + flight(400, 2, 54.4));
        Heard elsewhere = Heard.in(flight(0, 6, 54.2) + flight(6, 6, 51));

        assertThat(seldom.rows.size()).isEqualTo(3);
        assertThat(elsewhere.rows.size()).isEqualTo(10);
        assertThat(elsewhere.lat(5)).isCloseTo(51, within(1e-3));
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "3, 0", "4, 0", "5, 0"})
    void anObstacleIsNoCraft(int category, int observations) {
        Heard heard =
                Heard.in(line(0, header().append(2, 5).append(category, 3).appendText("MAST", 8)) + flight(0, 4, 54.2));

        assertThat(heard.rows.size()).isEqualTo(observations);
        assertThat(heard.skipped(Skip.Cause.NO_POSITION))
                .filteredOn(Skip.OBSTACLE.reason()::equals)
                .hasSize(3 - observations);
    }

    @Test
    void olderTranspondersSignalDistressInOtherMessages() {
        Bits reply =
                new Bits().append(21, 5).append(0, 14).append(SQUAWK_7700, 13).append(0, 56);
        // Leading zeros leave a remainder as it is.
        Bits padded = new Bits().append(0, 56).append(5, 5).append(0, 14).append(SQUAWK_7700, 13);
        String shortReply =
                "1710504002 *%08X%06X;\n".formatted(5 << 27 | SQUAWK_7700, ModeSDecoder.parity(padded) ^ ADDRESS);

        assertThat(after(shortReply)).isEqualTo(Emergency.SQUAWK_7700);
        assertThat(after(shortReply.replace("*28", "*29"))).isEqualTo(Emergency.NONE);
        assertThat(after(hex(4, reply.append(ModeSDecoder.parity(reply) ^ ADDRESS, 24))))
                .isEqualTo(Emergency.SQUAWK_7700);
        assertThat(after(line(
                        4,
                        header().append(23 << 3 | 7, 8).append(SQUAWK_7700, 13).append(0, 35))))
                .isEqualTo(Emergency.SQUAWK_7700);
        assertThat(after(line(4, header().append(29, 5).append(1, 51)))).isEqualTo(Emergency.DISTRESS);
    }

    @ParameterizedTest
    @CsvSource({"2, 7, DISTRESS", "3, 7, DISTRESS", "3, 2, SQUAWK_7600", "2, 2, NONE"})
    void anEmergencyStateIsReadByTheTranspondersVersion(int version, int state, Emergency emergency) {
        String status =
                line(4, header().append(31, 5).append(0, 35).append(version, 3).append(0, 13));

        assertThat(after(status
                        + line(
                                4,
                                header().append(28 << 3 | 1, 8).append(state, 3).append(0, 45))))
                .isEqualTo(emergency);
    }

    @Test
    void anAircraftThatHasLostItsFixIsMarkedWhereItWasLast() {
        String squawks = IntStream.range(0, 30)
                .mapToObj(step -> line(
                        10 + step,
                        header().append(28 << 3 | 1, 8)
                                .append(1, 3)
                                .append(SQUAWK_7700, 13)
                                .append(0, 32)))
                .collect(Collectors.joining());
        Heard heard = Heard.in(flight(0, 4, 54.2) + squawks);

        assertThat(heard.emergencies()).endsWith(Emergency.NONE, Emergency.SQUAWK_7700, Emergency.SQUAWK_7700);
        assertThat(heard.lat(4)).isCloseTo(54.2, within(1e-3));
        assertThat(heard.rows.errM[4]).isGreaterThan(1_000);
    }

    @Test
    void framesOfZerosMakeNoPhantom() {
        String zeros = IntStream.range(0, 8)
                .mapToObj(step -> line(
                        step,
                        header().append(15, 5)
                                .append(0, 15)
                                .append(step % 2, 2)
                                .append(3 << 12, 17)
                                .append(0, 17)))
                .collect(Collectors.joining());

        assertThat(Heard.in(zeros).rows.size()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, NaN", "0, 90"})
    void aHeadingOnTheGroundIsNoCourse(int isHeading, float courseDeg) {
        String status = line(
                4,
                header().append(31, 5)
                        .append(1, 3)
                        .append(0, 32)
                        .append(2, 3)
                        .append(0, 9)
                        .append(isHeading, 1)
                        .append(0, 3));
        String onGround = line(
                5,
                header().append(7, 5)
                        .append(20, 7)
                        .append(1, 1)
                        .append(32, 7)
                        .append(0, 2)
                        .append(Math.round(54.2 / 90 * 60 * 131_072), 17)
                        .append(Math.round(7.6 / 90 * CompactPosition.longitudeZones(54.2) * 131_072), 17));
        Heard heard = Heard.in(flight(0, 4, 54.2) + status + onGround);

        assertThat(heard.rows.speedMps[heard.rows.size() - 1]).isPositive();
        assertThat(Float.valueOf(heard.rows.courseDeg[heard.rows.size() - 1])).isEqualTo(Float.valueOf(courseDeg));
    }

    @ParameterizedTest
    @CsvSource({"0, true", "19, true", "4096, false"})
    void aSoundAllCallReplyVouchesForAnAircraftWithoutAdsb(int overlay, boolean isBelieved) {
        Heard heard = Heard.in(reply(0x5d << 24 | ADDRESS, overlay) + reply(5 << 27 | SQUAWK_7700, ADDRESS));

        assertThat(heard.assumptions.toString().contains("icao:4ca001 signals distress"))
                .isEqualTo(isBelieved);
    }

    @Test
    void aReplyThatContradictsAdsbNeedsASecond() {
        String calm = line(4, header().append(28 << 3 | 1, 8).append(0, 48));
        String reply = reply(5 << 27 | SQUAWK_7700, ADDRESS).replace("1710504002", "" + (Heard.NOON + 2_000));

        assertThat(after(calm + reply)).isEqualTo(Emergency.NONE);
        assertThat(after(calm + reply + calm + reply)).isEqualTo(Emergency.NONE);
        assertThat(after(calm + reply + reply)).isEqualTo(Emergency.SQUAWK_7700);
    }

    @ParameterizedTest
    @CsvSource({"0", "9", "23"})
    void aReplyThatMayBeOfANeighbouringAddressNeedsASecond(int bit) {
        int other = ADDRESS ^ 1 << bit;
        String inDistress = reply(0x5d << 24 | other, 0) + reply(5 << 27 | SQUAWK_7700, other);
        String reply = reply(5 << 27 | SQUAWK_7700, ADDRESS);

        assertThat(after(inDistress + reply)).isEqualTo(Emergency.NONE);
        assertThat(after(inDistress + reply + reply)).isEqualTo(Emergency.SQUAWK_7700);
    }

    private static String reply(int payload, int overlay) {
        int parity = ModeSDecoder.parity(new Bits().append(0, 56).append(payload, 32));
        return "1710504002 *%08X%06X;\n".formatted(payload, parity ^ overlay);
    }

    private static Emergency after(String message) {
        return Heard.in(flight(0, 4, 54.2) + message + flight(4, 1, 54.2))
                .emergencies()
                .getLast();
    }

    private static String flight(int firstStep, int frames, double lat) {
        return IntStream.range(firstStep, firstStep + frames)
                .mapToObj(step -> position(step, lat, 7.6))
                .collect(Collectors.joining());
    }

    /** A step is half a second, and the parities take turns. */
    private static String position(int step, double lat, double lon) {
        int parity = step % 2;
        return line(
                step,
                header().append(11, 5)
                        .append(0x1f0, 15)
                        .append(parity, 2)
                        .append(Math.round(lat / 360 * (60 - parity) * 131_072), 17)
                        .append(Math.round(lon / 360 * (CompactPosition.longitudeZones(lat) - parity) * 131_072), 17));
    }

    private static Bits header() {
        return new Bits().append(0x8d, 8).append(ADDRESS, 24);
    }

    private static String line(int step, Bits frame) {
        return hex(step, frame.append(ModeSDecoder.parity(frame), 24));
    }

    private static String hex(int step, Bits frame) {
        return "%d *%07X%07X%07X%07X;\n"
                .formatted(
                        Heard.NOON + 500L * step,
                        frame.unsigned(0, 28),
                        frame.unsigned(28, 28),
                        frame.unsigned(56, 28),
                        frame.unsigned(84, 28));
    }
}
