package harborwatch.storage;

import harborwatch.storage.copy.Copies;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.driver.Driver;
import harborwatch.storage.machine.StateBuffer;
import java.io.IOException;
import java.util.function.BiConsumer;

/** What the replicas of one node share. */
record Services(
        int self,
        Driver driver,
        DiskRoom room,
        Copies copies,
        StateBuffer stateBuffer,
        Retention retention,
        LogServer.Listener listener,
        BiConsumer<Integer, IOException> onDiverged) {}
