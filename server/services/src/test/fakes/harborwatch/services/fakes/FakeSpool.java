package harborwatch.services.fakes;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import harborwatch.services.Spool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** In memory. */
public final class FakeSpool implements Spool {
    public final Map<String, String> rows = new ConcurrentHashMap<>();

    @Override
    public void put(String id, String row) {
        rows.put(id, row);
    }

    @Override
    public void remove(String id) {
        rows.remove(id);
    }

    @Override
    public Map<String, String> some(int most) {
        return ImmutableMap.copyOf(Iterables.limit(rows.entrySet(), most));
    }
}
