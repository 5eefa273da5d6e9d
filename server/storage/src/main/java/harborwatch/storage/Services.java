package harborwatch.storage;

import harborwatch.storage.copy.Copies;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.driver.Driver;

/** What the replicas of one node share. */
record Services(
        int self, Driver driver, DiskRoom room, Copies copies, Retention retention, LogServer.Listener listener) {}
