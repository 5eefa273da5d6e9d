package harborwatch.client;

import harborwatch.model.Bbox;
import it.unimi.dsi.fastutil.HashCommon;
import java.net.URI;
import java.util.Comparator;
import java.util.List;

/**
 * Which nodes to ask first for a view, so that the screens of one area meet on one node, and the others need not mirror it. All clients
 * rank the nodes alike, by rendezvous hashing. The console's {@code homes.ts} must agree with this.
 */
final class Homes {
    /** Asks a node to decline a view if it has many already. */
    static final String IF_ROOM = "&if_room=true";

    /** The same, and also if it serves only other areas. The first view of an area so finds a node of its own, while there is one. */
    static final String IF_NEAR = "&if_near=true" + IF_ROOM;

    private static final int MOST = 3;
    private static final int AREA_WIDTH_E7 = 60_000_000;
    private static final int AREA_HEIGHT_E7 = 80_000_000;

    private Homes() {}

    static List<URI> of(Bbox box, List<URI> nodes) {
        String area = areaOf(box);
        return nodes.stream()
                .sorted(Comparator.comparingInt(
                        node -> HashCommon.murmurHash3((area + node.getAuthority()).hashCode())))
                .limit(MOST)
                .toList();
    }

    /** A box that is larger than an area would make its node mirror several, so all such boxes go together. */
    private static String areaOf(Bbox box) {
        long heightE7 = (long) box.northE7() - box.southE7();
        if (box.widthE7() > AREA_WIDTH_E7 || heightE7 > AREA_HEIGHT_E7) {
            return "";
        }
        long column = Math.floorDiv(box.westE7() + box.widthE7() / 2, AREA_WIDTH_E7);
        return column + "," + Math.floorDiv(box.southE7() + heightE7 / 2, AREA_HEIGHT_E7) + ",";
    }
}
