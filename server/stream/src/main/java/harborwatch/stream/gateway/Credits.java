package harborwatch.stream.gateway;

import harborwatch.stream.message.Message.Answered;
import java.util.HashMap;
import java.util.Map;

/**
 * What each sender has unanswered at each shard, against the credit that the shard's worker last gave it. Nothing here
 * can latch: a low credit lapses unless a worker renews it, and with nothing unanswered there is always room. Thread-safe.
 */
final class Credits {
    private static final long VALID_MS = 1_000;

    private static final class Account {
        long unanswered;
        int credit = Answered.USUAL_CREDIT;
        long usedAtMs;
        long creditedAtMs;

        boolean hasRoom(long nowMs) {
            return unanswered == 0
                    || unanswered
                            < (nowMs - creditedAtMs > VALID_MS ? Math.max(credit, Answered.USUAL_CREDIT) : credit);
        }

        boolean isUnused(long nowMs) {
            return unanswered == 0 && nowMs - usedAtMs > VALID_MS;
        }
    }

    private final Map<Integer, Map<Integer, Account>> bySenderAndShard = new HashMap<>();
    private long sweptAtMs;

    /** False if the sender has used up its credit at every shard that it is sending to. */
    synchronized boolean hasRoom(int sender, long nowMs) {
        boolean exhausted = false;
        for (Account account : bySenderAndShard.getOrDefault(sender, Map.of()).values()) {
            if (!account.isUnused(nowMs)) {
                if (account.hasRoom(nowMs)) {
                    return true;
                }
                exhausted = true;
            }
        }
        return !exhausted;
    }

    /** Takes a negative number for rows that are no longer with the worker. */
    synchronized void addUnanswered(Part part, int rows, long nowMs) {
        account(part, nowMs).unanswered += rows;
        if (Math.abs(nowMs - sweptAtMs) > VALID_MS) {
            sweptAtMs = nowMs;
            bySenderAndShard.values().forEach(shards -> shards.values().removeIf(account -> account.isUnused(nowMs)));
            bySenderAndShard.values().removeIf(Map::isEmpty);
        }
    }

    synchronized void grant(Part part, int credit, long nowMs) {
        Account account = account(part, nowMs);
        account.credit = credit;
        account.creditedAtMs = nowMs;
    }

    private Account account(Part part, long nowMs) {
        Account account = bySenderAndShard
                .computeIfAbsent(part.request().sender, _ -> new HashMap<>())
                .computeIfAbsent(part.shard(), _ -> new Account());
        account.usedAtMs = nowMs;
        return account;
    }
}
