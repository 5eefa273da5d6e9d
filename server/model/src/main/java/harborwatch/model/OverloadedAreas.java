package harborwatch.model;

import java.util.List;
import java.util.stream.Stream;

/** Where one shard's picture suffers from overload, as officers are told. See {@link Thinning#areaOf}. */
public record OverloadedAreas(List<Integer> thinned, List<Integer> closed) {
    public static final OverloadedAreas NONE = new OverloadedAreas(List.of(), List.of());

    public void write(ByteWriter out) {
        for (List<Integer> areas : List.of(thinned, closed)) {
            out.putVarint(areas.size());
            areas.forEach(out::putVarint);
        }
    }

    public static OverloadedAreas read(ByteReader in) {
        return new OverloadedAreas(readAreas(in), readAreas(in));
    }

    private static List<Integer> readAreas(ByteReader in) {
        return Stream.generate(in::getVarintAsInt).limit(in.getCount()).toList();
    }
}
