package harborwatch.simulator.small;

/** What must hold of the picture, whatever the tracker's rules say. */
public enum Invariant {
    SHOWN("what is steadily reported is on the screen"),
    POSITIONS("positions outrank guesses"),
    LOCAL("what is learnt is local, and can be revoked"),
    SIZE("an object has a size");

    private final String text;

    Invariant(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }
}
