package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Rule;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Who an alert's tracks were when its rule last applied to them. A ship can call itself anything, so only a supervisor releases it: by an
 * exception for one of these, or by a correction.
 *
 * @param isCorrected a supervisor had given either its identity
 */
record Parties(long identity, long otherIdentity, boolean isCorrected) {
    static Parties of(Pose pose, @Nullable Pose other) {
        return other == null
                ? new Parties(pose.listedAs, Identity.NONE, pose.isCorrected)
                : new Parties(pose.listedAs, other.listedAs, pose.isCorrected || other.isCorrected);
    }

    boolean areExceptedBy(Rule rule) {
        return rule.except().contains(identity) || rule.except().contains(otherIdentity);
    }

    /** For a rule that does not apply to who they now are. */
    boolean areReleasedFrom(Rule rule, Parties now) {
        boolean areRenamed = identity != now.identity || otherIdentity != now.otherIdentity;
        return areExceptedBy(rule) || (areRenamed && (isCorrected || now.isCorrected));
    }

    void write(ByteWriter out) {
        out.putSignedVarint(identity).putSignedVarint(otherIdentity).putByte(isCorrected ? 1 : 0);
    }

    static Parties read(ByteReader in) {
        return new Parties(in.getSignedVarint(), in.getSignedVarint(), in.getByte() == 1);
    }
}
