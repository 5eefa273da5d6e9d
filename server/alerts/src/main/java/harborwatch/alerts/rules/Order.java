package harborwatch.alerts.rules;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/** A standing order of the watch, which a supervisor writes or deletes as a whole. */
public sealed interface Order {
    Collection<Rule> rules();

    record Zone(String id, Shape shape, List<Rule> rules) implements Order {}

    record WatchList(Map<Long, Rule> byIdentity) implements Order {
        @Override
        public Collection<Rule> rules() {
            return byIdentity.values();
        }
    }
}
