package harborwatch.api.people;

import java.util.Map;

/** Where a node keeps the deeds that the controller has yet to save, past a kill. Its methods block, and are for one thread at a time. */
public interface DeedSpool {
    void put(String id, String row);

    void remove(String id);

    /** By id. */
    Map<String, String> some(int most);
}
