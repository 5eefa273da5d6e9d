package harborwatch.services.audit;

import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/**
 * A request that changed or exported something.
 *
 * @param id these sort by time
 * @param body the start of it, without secrets
 * @param status null while the outcome is not known
 */
public record AuditEvent(
        String id,
        long time,
        String token,
        String name,
        String from,
        String request,
        @Nullable String body,
        @Nullable Integer status) {
    public static String firstIdAt(long time) {
        return Strings.padStart(Long.toString(time), 15, '0');
    }

    public AuditEvent answered(int newStatus) {
        return new AuditEvent(id, time, token, name, from, request, body, newStatus);
    }
}
