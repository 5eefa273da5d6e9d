package harborwatch.services.alerts;

import com.google.common.collect.Lists;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Period;
import harborwatch.model.FormatException;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * How a backup learns the end of the alerts that it holds as open, and that the shards have closed and dropped since. It asks for an
 * item whose version lists them, each by its id and the time of its raising.
 */
public final class DroppedAlerts {
    public static final String ITEM = "dropped-alerts";

    private static final int AT_ONCE = 50;
    private static final long PATIENCE_S = 8;

    private static final String KEY = "\\p{XDigit}{1,16}-\\d{1,18}";
    private static final Pattern LIST = Pattern.compile("%s(,%s){0,%d}".formatted(KEY, KEY, AT_ONCE - 1));

    private DroppedAlerts() {}

    /** Takes the rows of two {@link AlertBackup}s. */
    public static List<BackupItem> itemsFor(Map<String, String> held, Map<String, String> current) {
        List<String> missed = held.entrySet().stream()
                .filter(row -> !current.containsKey(row.getKey()))
                .map(row -> LostAlerts.decode(row.getValue()).alert())
                .filter(alert -> !alert.isClosed())
                .map(DroppedAlerts::keyOf)
                .toList();
        return Lists.partition(missed, AT_ONCE).stream()
                .map(some -> new BackupItem(ITEM, String.join(",", some), 1, 0))
                .toList();
    }

    /** Their rows. There are none while the archive fails, which must stop no backup: the next one asks again. */
    public static CompletableFuture<Map<String, String>> find(String version, OldAlerts old) {
        if (!LIST.matcher(version).matches()) {
            throw new FormatException("that is no list of alerts");
        }
        Set<String> keys = Set.copyOf(Arrays.asList(version.split(",")));
        LongSummaryStatistics raised = keys.stream()
                .mapToLong(key -> Long.parseLong(key.substring(key.indexOf('-') + 1)))
                .summaryStatistics();
        return old.kept(
                        new Period(raised.getMin(), raised.getMax()),
                        alert -> keys.contains(keyOf(alert)),
                        Integer.MAX_VALUE)
                .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                .exceptionally(_ -> List.of())
                .thenApply(closed -> AlertBackup.tableOf(closed, Map.of()));
    }

    private static String keyOf(Alert alert) {
        return TrackRows.idText(alert.id()) + "-" + alert.raisedMs();
    }
}
