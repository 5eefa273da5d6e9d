package harborwatch.storage;

import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A machine that lists the numbers committed, keeps each entry in its store, and checks how it is called. */
final class Ledger implements LogMachine {
    final List<Long> numbers = new ArrayList<>();
    long term;
    int restores;

    private final ReplicatedLog log;
    private final KeyValueStore store;
    private long lastIndex = -1;
    private long lastLedTerm;

    Ledger(ReplicatedLog log, KeyValueStore store) {
        this.log = log;
        this.store = store;
    }

    /** A number, then bytes that follow from it and do not compress. */
    static ByteBuffer entry(long number, int size) {
        byte[] bytes = new byte[Math.max(size, Long.BYTES)];
        new SplittableRandom(number).nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(0, number);
    }

    static byte[] key(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    boolean append(long number, int size) {
        if (term != 0) {
            log.append(term, entry(number, size));
        }
        return term != 0;
    }

    boolean hasRoom() {
        return log.hasRoom();
    }

    void resign() {
        log.resign(term);
    }

    @Override
    public void onCommitted(long index, long entryTerm, ByteBuffer entry) {
        long number = entry.getLong(0);
        if (index <= lastIndex || !entry.equals(entry(number, entry.remaining()))) {
            throw new IllegalStateException("entry " + index + " is out of order or garbled");
        }
        lastIndex = index;
        // A writer that saw no commit sends its number again.
        if (!numbers.contains(number)) {
            numbers.add(number);
            byte[] value = new byte[entry.remaining()];
            entry.get(0, value);
            store.put(key(number), value);
        }
    }

    @Override
    public void onLeader(long newTerm) {
        if (newTerm <= lastLedTerm) {
            throw new IllegalStateException("term " + newTerm + " is led twice");
        }
        lastLedTerm = newTerm;
        term = newTerm;
    }

    @Override
    public void onFollower() {
        term = 0;
    }

    @Override
    public long poll() {
        return 1000;
    }

    @Override
    public byte[] checkpoint() {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES * (1 + numbers.size())).putLong(lastIndex);
        numbers.forEach(out::putLong);
        return out.array();
    }

    @Override
    public void restore(byte[] checkpoint) {
        ByteBuffer in = ByteBuffer.wrap(checkpoint);
        long index = in.getLong();
        if (index < lastIndex) {
            throw new IllegalStateException("restored backward, from " + lastIndex + " to " + index);
        }
        lastIndex = index;
        restores++;
        numbers.clear();
        while (in.hasRemaining()) {
            numbers.add(in.getLong());
        }
        // As the track history does, so that damage can strike in the middle of a call.
        store.scan(key(0), key(Long.MAX_VALUE), (_, _) -> true);
    }
}
