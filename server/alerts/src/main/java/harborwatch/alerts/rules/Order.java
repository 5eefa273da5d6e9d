package harborwatch.alerts.rules;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A standing order of the watch, which a supervisor writes or deletes as a whole. */
public sealed interface Order {
    Collection<Rule> rules();

    record Zone(
            String id,
            Shape shape,
            List<Rule> rules,
            ZoneHistory history,
            @Nullable Mask mask) implements Order {
        public Zone(String id, Shape shape, List<Rule> rules, ZoneHistory history) {
            this(id, shape, rules, history, null);
        }

        public Zone(String id, Shape shape, List<Rule> rules) {
            this(id, shape, rules, ZoneHistory.NONE);
        }

        public Zone with(ZoneHistory other) {
            return new Zone(id, shape, rules, other, mask);
        }
    }

    record WatchList(Map<Long, Rule> byIdentity) implements Order {
        @Override
        public Collection<Rule> rules() {
            return byIdentity.values();
        }
    }
}
