package harborwatch.stream.gateway;

import harborwatch.model.ClosedAreas;
import harborwatch.stream.message.Message.Answered;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What each sender has unanswered at each shard, against the credit that the shard's worker last gave it. Nothing here
 * can latch: a low credit lapses unless a worker renews it, and with nothing unanswered there is always room. Thread-safe.
 */
final class Credits {
    private static final long VALID_MS = 1_000;
    /** A worker that is short of CPU answers seldom. */
    private static final long VALID_WHILE_WAITING_MS = 3_000;

    private static final double MOSTLY = 0.7;

    private static final class Account {
        long unanswered;
        int credit = Answered.USUAL_CREDIT;
        ClosedAreas closed = ClosedAreas.NONE;
        double recentRows;
        long usedAtMs;
        long creditedAtMs;

        Account(long nowMs) {
            usedAtMs = nowMs;
            creditedAtMs = nowMs;
        }

        boolean hasRoom(long nowMs) {
            return unanswered == 0 || unanswered < (isValid(nowMs) ? credit : Math.max(credit, Answered.USUAL_CREDIT));
        }

        boolean isValid(long nowMs) {
            return nowMs - creditedAtMs <= (unanswered == 0 ? VALID_MS : VALID_WHILE_WAITING_MS);
        }

        void lapse() {
            credit = Math.max(credit, Answered.USUAL_CREDIT);
            closed = ClosedAreas.NONE;
        }

        double recentRows(long nowMs) {
            return recentRows * StrictMath.exp((double) (usedAtMs - nowMs) / VALID_MS);
        }

        boolean isUnused(long nowMs) {
            return unanswered == 0 && nowMs - usedAtMs > VALID_MS;
        }
    }

    private final Map<Integer, Map<Integer, Account>> bySenderAndShard = new HashMap<>();
    private long sweptAtMs;

    /** False if the sender has lately sent mostly to shards where its credit is used up. */
    synchronized boolean hasRoom(int sender, long nowMs) {
        double all = 0;
        double exhausted = 0;
        for (Account account : bySenderAndShard.getOrDefault(sender, Map.of()).values()) {
            double rows = account.recentRows(nowMs);
            all += rows;
            exhausted += account.hasRoom(nowMs) ? 0 : rows;
        }
        return exhausted <= MOSTLY * all;
    }

    /** By shard, for those that have lately closed any. */
    synchronized Map<Integer, ClosedAreas> closedAreas(int sender, long nowMs) {
        var closed = new TreeMap<Integer, ClosedAreas>();
        bySenderAndShard.getOrDefault(sender, Map.of()).forEach((shard, account) -> {
            if (!account.closed.isEmpty() && account.isValid(nowMs)) {
                closed.put(shard, account.closed);
            }
        });
        return closed;
    }

    /** Takes a negative number for rows that are no longer with the worker. */
    synchronized void addUnanswered(Part part, int rows, long nowMs) {
        Account account = account(part, nowMs);
        if (!account.isValid(nowMs)) {
            account.lapse();
        }
        account.unanswered += rows;
        account.recentRows += Math.max(rows, 0);
        if (Math.abs(nowMs - sweptAtMs) > VALID_MS) {
            sweptAtMs = nowMs;
            bySenderAndShard.values().forEach(shards -> shards.values().removeIf(other -> other.isUnused(nowMs)));
            bySenderAndShard.values().removeIf(Map::isEmpty);
        }
    }

    synchronized void grant(Part part, Answered answer, long nowMs) {
        Account account = account(part, nowMs);
        account.credit = answer.credit();
        account.closed = answer.closed();
        account.creditedAtMs = nowMs;
    }

    private Account account(Part part, long nowMs) {
        Account account = bySenderAndShard
                .computeIfAbsent(part.request().sender, _ -> new HashMap<>())
                .computeIfAbsent(part.shard(), _ -> new Account(nowMs));
        account.recentRows = account.recentRows(nowMs);
        account.usedAtMs = nowMs;
        return account;
    }
}
