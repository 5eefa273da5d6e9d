package harborwatch.control;

import harborwatch.control.plan.Placer;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.Levels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Something that a node or an operator asks of the controller. */
public sealed interface Request {
    /** The change that grants this request. Throws {@link Refusal} if none should. */
    Change decide(ClusterState state);

    void write(ByteWriter out);

    static Request read(ByteReader in) {
        int tag = in.getByte();
        if (tag == Once.REPEAT_TAG) {
            var firstSentAt = OptionalLong.of(in.getVarint());
            return new Once(read(in.getByte(), in), in.getLong(), firstSentAt);
        }
        Request request = read(tag, in);
        return in.remaining() == 0 ? request : new Once(request, in.getLong(), OptionalLong.empty());
    }

    private static Request read(int tag, ByteReader in) {
        return switch (tag) {
            case Join.TAG -> new Join(Member.read(in), in.getVarintAsInt());
            case SetStanding.TAG -> new SetStanding(in.getVarintAsInt(), Standing.values()[in.getByte()]);
            case SetBalancing.TAG -> new SetBalancing(in.getByte() == 1);
            case EditTable.TAG ->
                new EditTable((Change.TableEdit) Change.read(in), in.getList(EditTable::readExpected));
            case Sync.TAG -> new Sync();
            case Declare.TAG ->
                new Declare(
                        in.getVarintAsInt(), new Upgrade.Program(in.getString(), Levels.read(in)), in.getVarintAsInt());
            case RaiseLevel.TAG -> new RaiseLevel(in.getVarintAsInt());
            default -> throw new FormatException("unknown kind of request " + tag);
        };
    }

    /**
     * A request that is granted once at most, however often it is sent. Releases up to 0.12.0 pass over the id, and cannot read
     * a repeat.
     *
     * @param firstSentAt in a repeat, the version that the asker had before it first asked
     */
    record Once(Request request, long id, OptionalLong firstSentAt) implements Request {
        static final int REPEAT_TAG = 7;

        @Override
        public Change decide(ClusterState state) {
            return request.decide(state);
        }

        @Override
        public void write(ByteWriter out) {
            firstSentAt.ifPresent(version -> out.putByte(REPEAT_TAG).putVarint(version));
            request.write(out);
            out.putLong(id);
        }
    }

    /**
     * A node enters the cluster, or tells it of new addresses.
     *
     * @param replaces a node that is to leave in the same step, or 0
     */
    record Join(Member member, int replaces) implements Request {
        static final int TAG = 0;

        @Override
        public Change decide(ClusterState state) {
            Topology topology = state.topology();
            if (topology.is(member.id(), Standing.REMOVED)) {
                throw new Refusal("node " + member.id() + " was removed from the cluster; add a new node instead");
            }
            if (!topology.members().containsKey(member.id())
                    && topology.members().containsKey(replaces)) {
                topology = topology.with(replaces, Standing.LEAVING);
            }
            return new Change.NewTopology(topology.with(member));
        }

        @Override
        public void write(ByteWriter out) {
            member.write(out.putByte(TAG));
            out.putVarint(replaces);
        }
    }

    /** Drains a node, removes it, or calls either off. */
    record SetStanding(int node, Standing standing) implements Request {
        static final int TAG = 1;
        private static final int FEWEST_NODES = 3;

        @Override
        public Change decide(ClusterState state) {
            Topology topology = state.topology();
            if (standing == Standing.LEAVING && topology.is(node, Standing.REMOVED)) {
                return new Change.NewTopology(topology);
            }
            if (!topology.members().containsKey(node)) {
                throw new Refusal("there is no node " + node);
            }
            Topology next = topology.with(node, standing);
            int left = next.nodesThatAre(Standing.ACTIVE).size();
            if (standing != Standing.ACTIVE && topology.is(node, Standing.ACTIVE) && left < FEWEST_NODES) {
                throw new Refusal("only %d active nodes would be left, too few for %d copies; add or replace a node"
                        .formatted(left, Placer.copiesFor(FEWEST_NODES)));
            }
            return new Change.NewTopology(next);
        }

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putVarint(node).putByte(standing.ordinal());
        }
    }

    record SetBalancing(boolean on) implements Request {
        static final int TAG = 2;

        @Override
        public Change decide(ClusterState state) {
            return new Change.NewTopology(state.topology().withBalancing(on));
        }

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putByte(on ? 1 : 0);
        }
    }

    /**
     * A node says what it runs.
     *
     * @param level the highest that it has seen. Only a controller that an unsafe recovery has rewound is below that.
     */
    record Declare(int node, Upgrade.Program program, int level) implements Request {
        static final int TAG = 5;

        @Override
        public Change decide(ClusterState state) {
            return new Upgrade(state).declaring(node, program, level);
        }

        @Override
        public void write(ByteWriter out) {
            program.levels().write(out.putByte(TAG).putVarint(node).putString(program.release()));
            out.putVarint(level);
        }
    }

    /** Finalizes an upgrade. */
    record RaiseLevel(int level) implements Request {
        static final int TAG = 6;

        @Override
        public Change decide(ClusterState state) {
            var upgrade = new Upgrade(state);
            List<Integer> behind = upgrade.membersWithout(level);
            if (level > upgrade.level() && !behind.isEmpty()) {
                throw refusal(level, behind);
            }
            return upgrade.raising(level);
        }

        public static Refusal refusal(int level, List<Integer> behind) {
            return new Refusal("nodes %s cannot run at level %d; start them with the new release, or remove them"
                    .formatted(behind, level));
        }

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putVarint(level);
        }
    }

    /** Asks for the version that holds all that has been committed. */
    record Sync() implements Request {
        static final int TAG = 4;

        @Override
        public Change decide(ClusterState state) {
            throw new IllegalStateException("a sync changes nothing");
        }

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG);
        }
    }

    record EditTable(Change.TableEdit edit, List<Expected> expected) implements Request {
        static final int TAG = 3;

        public EditTable(Change.TableEdit edit) {
            this(edit, List.of());
        }

        @Override
        public Change decide(ClusterState state) {
            for (Expected one : expected) {
                if (!Objects.equals(state.table(one.table()).get(one.key()), one.value()) && !isMadeIn(state)) {
                    throw new Refusal("the cluster's " + one.table() + " changed meanwhile; ask again");
                }
            }
            Room.check(state, edit);
            return edit;
        }

        @Override
        public void write(ByteWriter out) {
            edit.write(out.putByte(TAG));
            out.putList(expected, (one, _) -> {
                out.putString(one.table()).putString(one.key());
                out.putList(Stream.ofNullable(one.value()).toList(), (value, _) -> out.putString(value));
            });
        }

        private static Expected readExpected(ByteReader in) {
            return new Expected(in.getString(), in.getString(), in.getCount() == 0 ? null : in.getString());
        }

        /** As it is when a request is repeated because its reply was lost. */
        private boolean isMadeIn(ClusterState state) {
            Map<String, String> table = state.table(edit.table());
            return table.entrySet().containsAll(edit.puts().entrySet())
                    && edit.removals().stream()
                            .allMatch(key -> edit.puts().containsKey(key) || !table.containsKey(key));
        }
    }
}
