package harborwatch.services;

import java.util.Map;

/** Where a node keeps rows that the controller does not have, past a kill. Its methods block, and take one id on one thread at a time. */
public interface Spool {
    void put(String id, String row);

    void remove(String id);

    /** By id. */
    Map<String, String> some(int most);
}
