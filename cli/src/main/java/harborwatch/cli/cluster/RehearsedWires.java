package harborwatch.cli.cluster;

import harborwatch.model.JsonBytes;
import harborwatch.model.Names;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateJson;
import harborwatch.stream.commit.Commit;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** What a {@link Rehearsal}'s data would go through on its way into a node, between nodes, and out to clients. */
final class RehearsedWires implements ObservationLines.Listener {
    // The compiler goes by calls, so small pieces get more done for the same work.
    private static final int PIECE_BYTES = 4 << 10;
    private static final int TAG_BITS = 128;
    private static final int NONCE_BYTES = 12;
    // It protects nothing: the bytes are simulated, and never leave this object.
    private static final SecretKey KEY = new SecretKeySpec(new byte[16], "AES");

    private final JsonBytes json = new JsonBytes();
    private final Cipher cipher;
    private final ByteBuffer sealed = ByteBuffer.allocate(2 * PIECE_BYTES);
    private final ByteBuffer opened = ByteBuffer.allocate(2 * PIECE_BYTES);
    private long nonce;

    RehearsedWires() {
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    Observations throughJson(Observations packet) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(packet, out);
        byte[] body = out.toByteArray();
        var parsed = new Observations();
        var lines = new ObservationLines(parsed, this);
        for (int from = 0; from < body.length; from += PIECE_BYTES) {
            lines.feed(body, from, Math.min(body.length, from + PIECE_BYTES));
        }
        lines.finish();
        return parsed;
    }

    void publish(Commit commit) {
        UpdateJson.writeLines(json, commit.tracks(), commit.lineage(), commit.shard(), commit.epoch(), Names.NONE);
        var _ = json.take();
        encryptAndDecrypt(new UpdateFrame.Updates(commit.shard(), commit.epoch(), commit.tracks(), commit.lineage())
                .toBytes(UpdateFrame.COMPACT));
    }

    @Override
    public void onObservation(long line) {}

    @Override
    public void onInvalid(long line, String detail) {
        throw new IllegalStateException("the simulator's line " + line + " is invalid: " + detail);
    }

    /** TLS's cipher uses the processor's instructions for it only once it is fully compiled. */
    private void encryptAndDecrypt(byte[] bytes) {
        try {
            for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
                var parameters = new GCMParameterSpec(
                        TAG_BITS,
                        ByteBuffer.allocate(NONCE_BYTES).putLong(++nonce).array());
                cipher.init(Cipher.ENCRYPT_MODE, KEY, parameters);
                cipher.doFinal(
                        ByteBuffer.wrap(bytes, from, Math.min(PIECE_BYTES, bytes.length - from)), sealed.clear());
                cipher.init(Cipher.DECRYPT_MODE, KEY, parameters);
                cipher.doFinal(sealed.flip(), opened.clear());
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM failed on its own output", e);
        }
    }
}
