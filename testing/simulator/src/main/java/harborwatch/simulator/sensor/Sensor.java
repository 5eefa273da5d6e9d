package harborwatch.simulator.sensor;

/** Something that watches the world and reports through its feeds. */
interface Sensor {
    /** Makes the reports that are due by now. */
    void observe(long nowMs);
}
