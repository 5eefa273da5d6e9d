package harborwatch.picture.port;

/** The work that a node does on its replies after the picture has made them, such as compression. Thread-safe. */
public interface Delivery {
    Delivery IMMEDIATE = new Delivery() {
        @Override
        public long lagMs() {
            return 0;
        }

        @Override
        public long busyForMs() {
            return 0;
        }
    };

    /** For how long the oldest piece of any reply has been waiting. */
    long lagMs();

    /** For how long that work has had next to no rest. */
    long busyForMs();
}
