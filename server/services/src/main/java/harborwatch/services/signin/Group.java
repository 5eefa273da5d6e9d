package harborwatch.services.signin;

import harborwatch.model.Bbox;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What the members of one of a provider's groups may do.
 *
 * @param sectors those that they may hold; any, if there are none
 */
public record Group(String group, Role role, Bbox area, List<String> sectors) {
    private static final List<Role> LOWEST_FIRST = List.of(Role.PARTNER, Role.OFFICER, Role.SUPERVISOR, Role.ADMIN);

    static Group of(JsonNode entry) {
        Json.refuseOtherKeys(entry, "group", "role", "area", "sectors");
        Role role = Role.parse(entry.path("role").stringValue(""));
        if (!entry.path("group").isString() || !LOWEST_FIRST.contains(role)) {
            throw new ApiException(
                    400, "each of groups needs group, as text, and role: partner, officer, supervisor or admin");
        }
        JsonNode sectors = entry.path("sectors");
        if (!sectors.isMissingNode()
                && (!sectors.isArray()
                        || sectors.isEmpty()
                        || !sectors.valueStream().allMatch(JsonNode::isString))) {
            throw new ApiException(400, "sectors must be a list of names; leave it out to allow any");
        }
        return new Group(
                entry.path("group").asString(),
                role,
                role.areaIn(entry.path("area")),
                sectors.valueStream().map(JsonNode::asString).toList());
    }

    /** For a member of both: the higher role; or with the same role, both's sectors and this one's area. */
    Group and(Group other) {
        if (role != other.role) {
            return LOWEST_FIRST.indexOf(role) > LOWEST_FIRST.indexOf(other.role) ? this : other;
        }
        List<String> both = sectors.isEmpty() || other.sectors.isEmpty()
                ? List.of()
                : Stream.concat(sectors.stream(), other.sectors.stream())
                        .distinct()
                        .toList();
        return new Group(group, role, area, both);
    }

    Grant grant(String hash, String name, long issuedAt, long expiresAt) {
        return new Grant(hash, name, role, List.of(), issuedAt, expiresAt, area, sectors, true);
    }
}
