package harborwatch.feeds.ais;

import harborwatch.model.Emergency;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a ship's free text is its own distress call, or the end of one. A word counts against a call only where it
 * stands in a phrase that says so. In doubt, it is a call.
 */
final class SafetyText {
    private static final String SIGNAL =
            "(MAY ?DAY|SOS|DISTRESS|MOB|SART|EPIRB|(MAN|PERSON) OVER ?BOARD|ABANDON(ING)? SHIP)";
    private static final String PRACTICE =
            "(TEST(S|ED|ING|ALARM|MODE|RUN|MSG|MESSAGE|CALL|(TEST)+|\\d+)?|DRILL|EXERCISE)";
    private static final String KIND_OF_PRACTICE =
            "( (FIRE|(LIFE ?|RESCUE )?BOAT|SAFETY|TRAINING|MUSTER|RADIO|ROUTINE|MOB))*";
    private static final String CASUALTY =
            "(SINK(ING|S)|SUNK|FIRE|BURNING|EXPLOSION|FLOOD\\w*|TAKING( ON| IN)? WATER|CAPSIZ\\w+|AGROUND"
                    + "|COLLISION|LISTING|ADRIFT|DISABLED|OVER ?BOARD|MOB|ABANDON(ING)? SHIP|INJUR\\w+|PIRA\\w+|ATTACK\\w*)";
    private static final Pattern SPELT_OUT = words("S O S|M A Y D A Y");

    /** As in "THIS IS NOT A DRILL", or "INJURED DURING LIFEBOAT DRILL". Such words are taken out first. */
    private static final Pattern DENIED = words(
            "(NOT|NO|NEVER|CANNOT|\\w+N ?T|TO)( AN?| IN| LONGER| YET| BEEN| BE| JUST)* ("
                    + "FALSE AL\\w+|RECOVERED|RESCUED|BACK ON ?BOARD)"
                    + "|(NOT|NO|(IS|AI)N ?T)( JUST| ONLY| MERELY| PART OF)*( AN?| THE| ANY)?" + KIND_OF_PRACTICE + " "
                    + PRACTICE
                    + "( N?OR( AN?)? " + PRACTICE + ")?"
                    + "|(NOT|NO|NEVER|CANNOT|(DO|IS|ARE|CA)N ?T)( AN?| IN| LONGER| YET| BEEN| BE)* (" + PRACTICE
                    + "|CANCEL\\w*|SINKING|DISTRESS|RECEIVED)"
                    + "|(DURING|AFTER)( \\w+){0,2} " + PRACTICE
                    + "|DRILL (SHIP|RIG|FLOOR|PIPE|STRING)"
                    + "|(?<!\\b(A|BOARD|SHIP|MOB|FIRE|BOAT|DRILL) |OVERBOARD |^)DRILL (PLATFORM|BARGE|VESSEL|DECK)"
                    + "|(DISREGARD|IGNORE|WITHDRAW\\w*)( \\w+){0,3} CANCELLATION"
                    + "|(PLEASE|PLS|(ANY|SOME)(ONE|BODY)|YOU) (RELAY|RECEIVED)|RELAY (PLEASE|PLS|REQUESTED|NEEDED|REQUIRED)");

    /** What follows such an opening tells of the casualty, and counts against the call only if it can mean nothing else. */
    private static final Pattern OPENING = words("^(MAY ?DAY|SOS) (\\w+ )*?" + CASUALTY);

    /** A ship that is still aground or adrift may well be out of danger. */
    private static final Pattern GOES_ON =
            words("STILL (SINKING|ON FIRE|BURNING|FLOODING|TAKING( ON| IN)? WATER|OVER ?BOARD)"
                    + "|CANCEL\\w*( WAS)? (IN ERROR|BY MISTAKE) STILL");

    private static final Pattern CIRCUMSTANCE =
            words("(IN|ON|AT|BY|WITH|FROM|WHILE( \\w+)?)( AN?| THE| OUR)?" + KIND_OF_PRACTICE + " " + PRACTICE);
    private static final Pattern PLAINLY_CANCELS = Pattern.compile("\\b(CANCEL\\w*|FINI|FEENEE)\\b"
            + "|(^( \\w+)?|(?<!(THOUGHT|BELIEVED)( IT)?) (IS|WAS))( AN?)? FALSE AL"
            + "|(^|MAY ?DAY|SOS|DISTRESS)( ALERT| CALL| WAS| SENT| ACTIVATED)* (IN ERROR|BY (MISTAKE|ACCIDENT))");

    private static final Pattern CANCELS =
            words("CANCEL\\w*( MY| OUR| THE| OF| LAST| PREVIOUS| EARLIER| FALSE| ACCIDENTAL| DSC| VHF| AIS)* (" + SIGNAL
                    + "|ALERT|ALARM)"
                    + "|" + SIGNAL + "( ALERT| CALL| MESSAGE| IS| WAS| HAS| BEEN| NOW| SENT| ACTIVATED| PLEASE)*"
                    + " (CANCEL\\w*(?! (MY|OUR|THE|ALL) (?!" + SIGNAL
                    + "))|FINI|FEENEE|IN ERROR|BY (MISTAKE|ACCIDENT))"
                    + "|^CANCEL$|SEELONCE FEENEE|SILENCE FINI|FALSE AL(ARM|ERT)");
    /** These words also stand in true calls, so they cancel only as the whole text. */
    private static final Pattern ONLY_CANCELS = Pattern.compile(
            "(PLEASE |PLS )?(DISREGARD|IGNORE)( MY| OUR| THE| LAST| PREVIOUS)* " + SIGNAL + "( ALERT| CALL| MESSAGE)?"
                    + "|DISTRESS( TRAFFIC)?( IS| NOW)* (OVER|ENDED|FINISHED)"
                    + "|((?!MAY ?DAY|SOS|SINKING)\\w+ )*" + SIGNAL + "( ALERT| CALL| IS| WAS| NOW)* OFF");

    private static final Pattern ONLY_ANSWERS =
            Pattern.compile("(ROGER|COPY|COPIED|WHO (SENT|CALLED|IS CALLING))( THE)? " + SIGNAL + "|" + SIGNAL
                    + " (ACKNOWLEDGED|COPIED)");
    private static final Pattern EXERCISE = words("^" + PRACTICE + "|" + PRACTICE + "( ONLY)?$|(IS|ONLY|FOR)( AN?)? "
            + PRACTICE + "|" + SIGNAL + "( ALERT| CALL)? " + PRACTICE + "|" + PRACTICE + " " + SIGNAL);
    /** The radio phrases for another ship's distress. */
    private static final Pattern PASSED_ON =
            words("^SECURITE|" + SIGNAL + " (RELAY|RECEIVED)|(RELAY\\w*|RECEIVED|SEELONCE"
                    + "|SILENCE|YOUR|HEARD|RESPONDING TO|PROCEEDING TO|ASSISTING)( AN?| THE| OF)? " + SIGNAL);

    /** The standard acknowledgement names the casualty first, and so opens like a call. */
    private static final Pattern ACKNOWLEDGES =
            words("THIS IS( (?!ANY|SOME|HA[SV]|WHO|DID|IF)\\w+){1,3} RECEIVED MAY ?DAY$");

    private static final Pattern CALL = words("MAY ?DAY|SOS|^DISTRESS|DISTRESS (ALERT|CALL)|ABANDON(ING)? SHIP"
            + "|(SART|EPIRB|MOB) ACTIVE|(WE ARE|WE RE|I AM|I M) (SINKING|IN DISTRESS)");
    /** These are a call unless the text is about somebody else, or says that all is well. */
    private static final Pattern TROUBLE =
            words("IN DISTRESS|SINKING(?! (CONTAINERS?|BUOY|DEBRIS|OBJECT|WRECK)\\b)|(MAN|PERSON) OVER ?BOARD"
                    + "|^MOB($| AT| POS\\w*| \\d{1,4}( \\d+)* ?[NS]\\w*)|MOB MOB");

    private static final Pattern ABOUT_OTHERS = words(
            "(PROCEEDING|RESPONDING|EN ?ROUTE|HEADING) TO( AN?| THE| ASSIST)?"
                    + "( VESSEL| SHIP| BOAT| YACHT| CRAFT| SCENE| ASSIST| \\w+$| \\w+ \\w+$)|(PROCEEDING|RESPONDING) TO $"
                    + "|ASSISTING|SEARCHING(?! FOR (OUR|MY))|STANDING BY|TOWING AN?|(KEEP|STAY) CLEAR OF|LOOK ?OUT FOR|BEWARE OF|REPORTS? OF");
    private static final Pattern RECOVERED = words("OVER ?BOARD( \\w+){0,3} (RECOVERED|RESCUED|BACK ON ?BOARD)");
    private static final Pattern UNFINISHED = words("STILL|MISSING|NEED\\w*|REQUIRE\\w*|HELP|SINKING|IN (THE )?WATER");
    private static final Pattern OVERBOARD = words("MOB|(MAN|PERSON) OVER ?BOARD");

    private SafetyText() {}

    /** {@link Emergency#NONE} if the text cancels its sender's distress, and null if it says nothing of that. */
    static @Nullable Emergency signalOf(String text) {
        String words = SPELT_OUT
                .matcher(text.replaceAll("[^A-Z0-9]+", " ").strip())
                .replaceAll(word -> word.group().replace(" ", ""));
        String plain = DENIED.matcher(words).replaceAll("_");
        Matcher opening = OPENING.matcher(plain);
        boolean opens = opening.find();
        String head = opens ? opening.group() : plain;
        String tail = plain.substring(head.length());
        boolean cancels = CANCELS.matcher(head).find()
                || (CANCELS.matcher(plain).find()
                        && PLAINLY_CANCELS.matcher(tail).find());
        if ((cancels && !(opens && GOES_ON.matcher(plain).find()))
                || ONLY_CANCELS.matcher(plain).matches()) {
            return Emergency.NONE;
        }
        if (EXERCISE.matcher(head + CIRCUMSTANCE.matcher(tail).replaceAll("_")).find()
                || PASSED_ON.matcher(head).find()
                || ACKNOWLEDGES.matcher(plain).find()
                || ONLY_ANSWERS.matcher(plain).matches()) {
            return null;
        }
        Matcher trouble = TROUBLE.matcher(plain);
        boolean isOwnTrouble = trouble.find()
                && !ABOUT_OTHERS.matcher(plain).region(0, trouble.start()).find()
                && (!RECOVERED.matcher(plain).find()
                        || UNFINISHED.matcher(plain).find());
        if (!isOwnTrouble && !CALL.matcher(plain).find()) {
            return null;
        }
        return OVERBOARD.matcher(plain).find() ? Emergency.MAN_OVERBOARD : Emergency.DISTRESS;
    }

    private static Pattern words(String phrases) {
        return Pattern.compile("\\b(?:" + phrases + ")\\b");
    }
}
