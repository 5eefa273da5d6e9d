package harborwatch.feeds.ais;

import static harborwatch.model.alert.TroubleWords.CASUALTY;
import static harborwatch.model.alert.TroubleWords.OVERBOARD;
import static harborwatch.model.alert.TroubleWords.SIGNAL;
import static harborwatch.model.alert.TroubleWords.TROUBLE;

import harborwatch.model.Emergency;
import harborwatch.model.alert.TroubleWords;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a ship's free text says of distress. It is a call only in the form of one: it opens with the signal or the casualty, or
 * tells of that in the first person. Whatever else is not plainly routine is left to a person, so a wording that nobody foresaw
 * is neither an alarm nor lost. See journal/safety-texts.md.
 *
 * @param signal {@link Emergency#NONE} if the text cancels its sender's distress, and null if it is neither that nor a call
 * @param needsJudging whether a person must read it
 */
record SafetyText(@Nullable Emergency signal, boolean needsJudging) {
    private static final String PRACTICE =
            "(TEST(S|ED|ING|ALARM|MODE|RUN|MSG|MESSAGE|CALL|(TEST)+|\\d+)?|DRILLS?|EXERCISES?|PRACTI[CS]E|SIMULAT\\w+)";
    private static final String KIND_OF_PRACTICE =
            "( (FIRE|(LIFE ?|RESCUE )?BOAT|SAFETY|TRAINING|MUSTER|RADIO|ROUTINE|MOB))*";
    private static final String PLEA = "(HELP|NEED\\w*|REQUIRE\\w*|REQUEST\\w*|SEND|STILL|MISSING)";
    private static final Pattern SPELT_OUT = words("S O S|M A Y D A Y");

    /** A text of only these words and numbers is dropped. Too few here cost an officer a glance, and too many could lose a call. */
    private static final Pattern ROUTINE = words(
            "\\d+|TEST(ING)?|MESSAGE|MSG|AIS|CHECK|OK(AY)?|ACK|ROGER|RECEIVED|NOTED|THANKS?|YOU|PLEASE|PLS"
                    + "|HELLO|HI|GOOD|MORNING|AFTERNOON|EVENING|NIGHT|WATCH|VOYAGE|HAVE|A|THE|HAPPY|NEW|YEAR|MERRY|CHRISTMAS"
                    + "|PASS(ING)?|OVERTAK(E|ING)|PORT|STARBOARD|STBD|ASTERN|AHEAD|SIDE|SLOWLY|TO|ON|AT|MY|YOUR|I|WILL"
                    + "|CALL( ME)? (ON )?(VHF|CH\\d*|CHANNEL)|CH\\d*|ETA|ETD|UTC|LT|PILOT( CANCELL?ED)?|STATION|DREDGING|BUOY|BOUND FOR \\w+");

    /** Numbers alone may be a position, and these few ask for help. */
    private static final Pattern BARE_PLEA = Pattern.compile("^(\\d+|PLEASE|PLS|[ ?])++$|\\b(112|911|999|505)\\b");

    private static final Pattern MORSE_SOS = Pattern.compile("(\\. ?){3}([-_] ?){3}(\\. ?){3}");

    /** What a beacon sends when its test button is pressed. */
    private static final Pattern BEACON_TEST = Pattern.compile("(AIS )?(SART|MOB|EPIRB) TEST");

    private static final String ADDRESS =
            "^((TO )?ALL (SHIPS|STATIONS|VESSELS) |(COAST ?GUARD|MRCC|VTS|HELP|URGENT|EMERGENCY|WARNING|ATTENTION|KEEP CLEAR|_) )*";

    /** After one of these the signal is what the text talks about, as in "MAYDAY IN PROGRESS" or "SOS HEARD". */
    private static final String TALK =
            " (\\?|(IS|WAS|ARE|WERE|HAS BEEN|MEANS|SHOULD|MUST|ONLY|OR|FROM|FOR|OF|BY|IN PROGRESS|IN FORCE"
                    + "|ONGOING|ON (CH|VHF)\\w*|WORKING|TRAFFIC|SITUATION|CALLS|SIGNALS?|PROCEDURES?|TRAINING|RELAY\\w*|OVER$|ENDED|RRR"
                    + "|((CALL|ALERT|MESSAGE) )?(\\w*HEARD|SEEN|SIGHTED|RECEIVED|REPORTED|COPIED|ACK\\w*|UNDERSTOOD|FROM|IS|WAS))\\b)";

    /** Trade and upkeep of the equipment that has the signal in its name. */
    private static final String GEAR =
            " (LIGHT|LAMP|FLAG|BUTTON|BEACON|FLARE|KIT)S? (FOR (SALE|HIRE|RENT)|(IN|OUT OF) STOCK|FITTED|INSTALLED|SERVICED|REPAIRED|REPLACED)$";

    /** "SOS" and "MAY DAY" have other meanings. As signals they are followed by only a name, or somewhere a position, its trouble or its speaker. */
    private static final String MESSAGE = "(?!" + GEAR + ")(( \\w+){0,3}$| (.* )?(" + TROUBLE + "|" + PLEA
            + "|_|WE|I|OUR|MY|ME|US|THIS IS|ANY(ONE|BODY)|POB|\\d+( \\d+)* ?[NS]\\w*)\\b)";

    /** All that may follow a bare casualty. "SINKING BARGE" and "MAN OVERBOARD REPORTED" are somebody else's. */
    private static final String AS_A_CALL = "($| (" + PLEA + "|" + SIGNAL + "|" + CASUALTY
            + "|_|WE|I|THIS IS|AT|POS\\w*|PSN|LAT\\w*|IN POS\\w*|\\d\\w*|FAST|NOW|PLEASE|PLS|KEEP CLEAR|(PORT|STARBOARD|STBD) SIDE)\\b)";

    private static final String NAME_WORD = "(\\w+ (?<!ING |ED |HEARD |SAY |CALL |TO |THE |YOUR ))";
    private static final String REPEATS = "( ?MAY ?DAY| ?SOS)*+\\b(?!" + TALK + ")";

    private static final Pattern CALL = Pattern.compile(
            ADDRESS + "(THIS IS " + NAME_WORD + "{1,3})?(MAYDAY" + REPEATS + "|(MAY DAY|SOS)" + REPEATS + MESSAGE + ")"
                    + "|" + ADDRESS + NAME_WORD + "{0,2}(MAY ?DAY ?MAY ?DAY|SOS ?SOS)" + REPEATS
                    + "|" + ADDRESS + "((VESSEL|SHIP|BOAT)( IS)? (?=SINKING))?(SINKING|" + OVERBOARD
                    + "|ABANDON(ING)? SHIP|DISTRESS( ALERT| CALL)?|(SART|EPIRB|MOB) ACTIVE)" + AS_A_CALL
                    + "|" + ADDRESS + "((VESSEL|SHIP|BOAT) )?IN DISTRESS (HELP|NEED|REQUIRE|SINKING)\\b"
                    + "|" + ADDRESS + "MOB($| (MOB|AT|POS\\w*|\\d{1,4}( \\d+)* ?[NS]\\w*)\\b)"
                    + "|^(MAY ?DAY|SOS) .*\\bSTILL " + CASUALTY);

    private static final Pattern OWN_CASUALTY =
            Pattern.compile("\\b((WE ARE|WE RE|I AM|I M|(MY|OUR) (VESSEL|SHIP|BOAT|YACHT) IS)"
                    + "( NOW| STILL)? (SINKING|IN DISTRESS|ON FIRE|CAPSIZING|ABANDONING( SHIP)?)|(WE HAVE( A)?|I HAVE( A)?|OUR|MY) "
                    + OVERBOARD + "(?=" + AS_A_CALL
                    + ")|NOT IGNORE (MY|OUR) MAY ?DAY)\\b(?! \\?| (AN?|THE|PILES?|WATCH|DUTY)\\b)");
    private static final Pattern SUPPOSES =
            words("IF|WHEN|UNLESS|WHETHER|CASE|THINK|SAY|SAYS|SAID|REPORTS?|REPORTED|HEARD|WHO|WHY");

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
                    + " (CANCELL?ED|CANCEL\\w*(?! (MY|OUR|THE|ALL) (?!" + SIGNAL
                    + "))|FINI|FEENEE|IN ERROR|BY (MISTAKE|ACCIDENT))"
                    + "|^CANCEL$|SEELONCE FEENEE|SILENCE FINI|FALSE AL(ARM|ERT)");
    /** These words also stand in true calls, so they cancel only as the whole text. */
    private static final Pattern ONLY_CANCELS = Pattern.compile(
            "(PLEASE |PLS )?(DISREGARD|IGNORE)( MY| OUR| THE| LAST| PREVIOUS)* " + SIGNAL + "( ALERT| CALL| MESSAGE)?"
                    + "|DISTRESS( TRAFFIC)?( IS| NOW)* (OVER|ENDED|FINISHED)"
                    + "|((?!MAY ?DAY|SOS|SINKING)\\w+ )*" + SIGNAL
                    + "( ALERT| CALL| IS| WAS| NOW| HAS BEEN| CALLED)* OFF");

    private static final Pattern ASKS =
            Pattern.compile("\\?|\\b(YOU|YOUR|IF|WHO|WHY|HOW)\\b|^(IS|WAS|HAS|DID|CAN|SHOULD) ");
    private static final Pattern MAY_GO_ON = words(CASUALTY + "|" + PLEA);
    private static final Pattern EXERCISE = words(PRACTICE);

    /** The standard acknowledgement names the casualty first, and so opens like a call. */
    private static final Pattern ACKNOWLEDGES =
            words("THIS IS( (?!ANY|SOME|HA[SV]|WHO|DID|IF)\\w+){1,3} (RECEIVED|RRR) MAY ?DAY"
                    + "|(SEELONCE|SILENCE) MAY ?DAY|^(MAY ?DAY )+RELAY|YOUR (POS\\w*|NAME|" + SIGNAL + ")");

    private static final Pattern RECOVERED = words("OVER ?BOARD( \\w+){0,3} (RECOVERED|RESCUED|BACK ON ?BOARD)");
    private static final Pattern UNFINISHED = words(PLEA + "|SINKING|IN (THE )?WATER");
    private static final Pattern IS_OVERBOARD = words("MOB|" + OVERBOARD);

    static SafetyText read(String text) {
        String words = SPELT_OUT
                .matcher(MORSE_SOS
                        .matcher(text)
                        .replaceAll(" SOS ")
                        .replaceAll("[^A-Z0-9?]+", " ")
                        .replaceAll(" ?\\?[ ?]*", " ? ")
                        .strip())
                .replaceAll(word -> word.group().replace(" ", ""));
        String plain = DENIED.matcher(words).replaceAll("_");
        Matcher opening = OPENING.matcher(plain);
        boolean opens = opening.find();
        String head = opens ? opening.group() : plain;
        String tail = plain.substring(head.length());
        boolean cancels = has(CANCELS, head) || (has(CANCELS, plain) && has(PLAINLY_CANCELS, tail));
        if ((cancels && !(opens && has(GOES_ON, plain)))
                || ONLY_CANCELS.matcher(plain).matches()) {
            return has(ASKS, plain)
                    ? new SafetyText(null, true)
                    : new SafetyText(Emergency.NONE, has(MAY_GO_ON, words));
        }
        boolean isDoubtful = has(EXERCISE, head + CIRCUMSTANCE.matcher(tail).replaceAll("_"))
                || has(ACKNOWLEDGES, plain)
                || (!opens && has(RECOVERED, plain) && !has(UNFINISHED, plain));
        if (isDoubtful || !(has(CALL, plain) || tellsOfOwnCasualty(plain))) {
            return new SafetyText(null, !isRoutine(words));
        }
        return new SafetyText(has(IS_OVERBOARD, plain) ? Emergency.MAN_OVERBOARD : Emergency.DISTRESS, false);
    }

    private static boolean isRoutine(String words) {
        return BEACON_TEST.matcher(words).matches()
                || (ROUTINE.matcher(words).replaceAll("").matches("[ ?]*")
                        && !TroubleWords.areIn(words)
                        && !has(BARE_PLEA, words));
    }

    private static boolean tellsOfOwnCasualty(String plain) {
        Matcher statement = OWN_CASUALTY.matcher(plain);
        return statement.find() && !has(SUPPOSES, plain.substring(0, statement.start()));
    }

    private static boolean has(Pattern phrases, String text) {
        return phrases.matcher(text).find();
    }

    private static Pattern words(String phrases) {
        return Pattern.compile("\\b(?:" + phrases + ")\\b");
    }
}
