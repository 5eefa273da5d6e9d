package harborwatch.services;

import harborwatch.model.SpareTime;
import java.util.concurrent.Executor;

/** The threads that make long replies, off the event loops that take observations. */
public final class HeavyReads {
    public static final Executor POOL = SpareTime.pool("replies-");

    private HeavyReads() {}
}
