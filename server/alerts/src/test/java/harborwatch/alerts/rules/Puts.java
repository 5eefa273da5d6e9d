package harborwatch.alerts.rules;

import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.Names;
import java.util.List;

/** Gives zones their history, as the node does that takes their put. */
public final class Puts {
    private Puts() {}

    public static Edition after(Edition before, List<Order> all, long nowMs) {
        List<Order> dated = all.stream()
                .map(order -> order instanceof Zone zone
                        ? zone.with(ZoneHistory.of(zone, before.book().zone(zone.id()), nowMs))
                        : order)
                .toList();
        return new Edition(new Rulebook(dated, Names.NONE), before.version() + 1);
    }
}
