package harborwatch.services.zones;

import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Mask;
import harborwatch.alerts.rules.Order.WatchList;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.alerts.rules.ZoneHistory;
import harborwatch.model.Kind;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.DayOfWeek;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads zones and watch lists. A {@link FormatException} says what is wrong with one. */
public final class OrderJson {
    static final String MASK = "no_new_tracks";

    private static final int MOST_RULES = 100;
    private static final int MOST_MASKED_SENSORS = 100;
    private static final int MOST_IDENTITIES = 20_000;
    private static final int LONGEST_IDENTITY = 128;
    private static final List<Cause> CAUSES = Arrays.stream(Cause.values())
            .filter(on -> on.isRule() && on != Cause.LISTED && on != Cause.RULES)
            .toList();

    private OrderJson() {}

    /** For one that is entered. It also puts the JSON's identities into their form. */
    public static Zone zone(String id, JsonNode json) {
        return zone(id, json, MissingNode.getInstance());
    }

    /** Exceptions that the former zone has stay as they are, so that an old slip bars no change. */
    public static Zone zone(String id, JsonNode json, JsonNode former) {
        var stored = new HashSet<String>();
        former.at("/properties/rules").forEach(rule -> rule.path("except").forEach(one -> stored.add(one.asString())));
        for (Fields rule : new Fields(id, json).object("properties").objects("rules", MOST_RULES)) {
            List<String> except = rule.texts("except", MOST_IDENTITIES, LONGEST_IDENTITY);
            for (int i = 0; i < except.size(); i++) {
                if (!stored.contains(except.get(i))) {
                    ((ArrayNode) rule.json().get("except")).set(i, ListedIdentities.ofException(except.get(i), rule));
                }
            }
        }
        Zone zone = storedZone(id, json, RuleKeys.of(id, json));
        checkMask(new Fields(id, json).object("properties"), zone.shape());
        ShapeJson.checkDatum(new Fields(id, json));
        ShapeJson.checkDatum(new Fields(id, json).object("geometry"));
        Figure.check(zone.shape().figures());
        return zone;
    }

    /** It takes all that any release has stored. */
    static Zone storedZone(String id, JsonNode json, List<Long> ruleKeys) {
        var feature = new Fields(id, json);
        var _ = feature.oneOf("type", List.of("Feature"), type -> type);
        Fields properties = feature.object("properties");
        Shape shape = ShapeJson.read(feature.object("geometry"), properties);
        Schedule schedule = schedule(properties.object("schedule"));
        var rules = new ArrayList<Rule>();
        for (Fields given : properties.objects("rules", MOST_RULES)) {
            Cause on = given.oneOf("on", CAUSES, Cause::label);
            if (on == Cause.CROSS && !shape.isLine()) {
                throw given.wrong("on", "enter or exit, since cross needs a LineString");
            }
            if (on != Cause.CROSS && !shape.hasArea()) {
                throw given.wrong("on", "cross, not %s, since the line has no radius_m".formatted(on.label()));
            }
            rules.add(rule(ruleKeys.get(rules.size()), id, on, given, schedule));
        }
        List<String> masked = maskedIn(properties.json().path(MASK));
        return new Zone(
                id, shape, List.copyOf(rules), ZoneHistory.NONE, masked.isEmpty() ? null : new Mask(masked, schedule));
    }

    /** Releases up to 0.13.0 stored any value under that key. */
    static List<String> maskedIn(JsonNode mask) {
        return mask.isArray()
                ? mask.valueStream()
                        .filter(JsonNode::isString)
                        .map(JsonNode::asString)
                        .toList()
                : mask.booleanValue(false) ? Mask.ALL_SENSORS : List.of();
    }

    private static void checkMask(Fields properties, Shape shape) {
        JsonNode mask = properties.json().path(MASK);
        if (properties.has(MASK)
                && !mask.isBoolean()
                && (!mask.isArray()
                        || properties
                                .texts(MASK, MOST_MASKED_SENSORS, LONGEST_IDENTITY)
                                .isEmpty())) {
            throw properties.wrong(MASK, "true, false, or a list of sensors' names");
        }
        if (!maskedIn(mask).isEmpty() && !shape.hasArea()) {
            throw properties.wrong(MASK, "left out, since the line has no radius_m");
        }
    }

    /** Checks one that is entered, and puts its identities into their form, except those that the former list has. */
    public static void checkWatchList(String id, JsonNode json, JsonNode former) {
        var stored = new HashSet<JsonNode>();
        former.path("entries").forEach(entry -> stored.add(entry.path("identity")));
        var listed = new HashSet<Long>();
        var added = new ArrayList<Fields>();
        for (Fields entry : new Fields(id, json).objects("entries", MOST_IDENTITIES)) {
            if (stored.remove(entry.json().path("identity"))) {
                listed.add(ListedIdentities.keyOf(entry.text("identity", LONGEST_IDENTITY)));
            } else {
                added.add(entry);
            }
        }
        for (Fields entry : added) {
            String identity = ListedIdentities.ofEntry(entry.text("identity", LONGEST_IDENTITY), entry);
            if (!listed.add(ListedIdentities.keyOf(identity))) {
                throw entry.wrong("identity", "listed only once");
            }
            ((ObjectNode) entry.json()).put("identity", identity);
        }
        var _ = storedWatchList(id, json);
    }

    public static WatchList storedWatchList(String id, JsonNode json) {
        var list = new Fields(id, json);
        list.allowOnly(List.of("id", "name", "priority", "entries"));
        Priority priority = priority(list, Cause.LISTED);
        var rules = new LinkedHashMap<Long, Rule>();
        for (Fields entry : list.objects("entries", MOST_IDENTITIES)) {
            entry.allowOnly(List.of("identity", "reason", "until"));
            String identity = entry.text("identity", LONGEST_IDENTITY);
            var rule = new Rule(
                    Fields.print("%s lists %s as %s".formatted(id, identity, priority.label())),
                    id,
                    Cause.LISTED,
                    priority,
                    Schedule.until(entry.time("until", Long.MAX_VALUE)),
                    Rule.ALL_KINDS,
                    LongSet.of(),
                    Map.of(),
                    entry.has("reason") ? entry.text("reason", AlertCommand.LONGEST_TEXT) : null);
            rules.putIfAbsent(ListedIdentities.keyOf(identity), rule);
        }
        return new WatchList(rules);
    }

    private static Rule rule(long key, String zone, Cause on, Fields given, Schedule schedule) {
        given.allowOnly(Stream.concat(
                        Stream.of("on", "kinds", "except", "priority"),
                        Limit.of(on).stream().map(Limit::label))
                .toList());
        var limits = new EnumMap<Limit, Double>(Limit.class);
        for (Limit limit : Limit.of(on)) {
            if (given.has(limit.label())) {
                limits.put(limit, given.number(limit.label(), 0, limit.most, 0));
            }
        }
        var except = new LongOpenHashSet(0);
        given.texts("except", MOST_IDENTITIES, LONGEST_IDENTITY)
                .forEach(text -> except.add(ListedIdentities.keyOf(text)));
        Set<Kind> kinds = given.someOf("kinds", Rule.ALL_KINDS.stream().sorted().toList(), Kind::label);
        Priority priority = priority(given, on);
        return new Rule(key, zone, on, priority, schedule, EnumSet.copyOf(kinds), except, limits, null);
    }

    private static Priority priority(Fields given, Cause on) {
        if (given.has("priority")) {
            return given.oneOf("priority", List.of(Priority.values()), Priority::label);
        }
        return switch (on) {
            case MEET, LOITER -> Priority.CAUTION;
            case DARK, SPOOF, LISTED -> Priority.WARNING;
            default -> Priority.ALARM;
        };
    }

    private static Schedule schedule(Fields given) {
        if (given.json().isEmpty()) {
            return Schedule.ALWAYS;
        }
        given.allowOnly(List.of("starts", "ends", "days", "from", "to", "time_zone"));
        var schedule = new Schedule(
                given.time("starts", 0),
                given.time("ends", Long.MAX_VALUE),
                given.someOf(
                        "days",
                        List.of(DayOfWeek.values()),
                        day -> day.name().substring(0, 3).toLowerCase(Locale.ROOT)),
                timeOfDay(given, "from"),
                timeOfDay(given, "to"),
                given.parsed("time_zone", ZoneId::of, "a name such as Europe/Athens", ZoneOffset.UTC));
        if (schedule.endsMs() <= schedule.startsMs()) {
            throw given.wrong("ends", "after starts");
        }
        return schedule;
    }

    private static LocalTime timeOfDay(Fields given, String key) {
        return given.parsed(
                key,
                text -> LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm[:ss]", Locale.ROOT)),
                "a time such as 22:00",
                LocalTime.MIDNIGHT);
    }
}
