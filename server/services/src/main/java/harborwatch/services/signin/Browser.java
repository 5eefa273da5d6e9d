package harborwatch.services.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Where a console signed in. A browser shows one mark to all nodes on a host, but shares nothing between two hosts. There it is known
 * by its address and its make, which errs toward signing a person out.
 */
public record Browser(String host, String mark, String device) {
    /** A program shows no mark, and shares its session with nothing. */
    static final Browser NONE = new Browser("", "", "");

    public static Browser of(String host, String mark, String address, String userAgent) {
        return new Browser(host, digest(mark), digest(address + " " + userAgent));
    }

    boolean mayBe(Browser other) {
        return host.equals(other.host) ? mark.equals(other.mark) : device.equals(other.device);
    }

    private static String digest(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
    }
}
