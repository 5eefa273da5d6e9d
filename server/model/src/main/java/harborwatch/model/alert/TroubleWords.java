package harborwatch.model.alert;

import java.util.Locale;
import java.util.regex.Pattern;

/** The words in which ships tell of trouble, as expressions over capitals and single spaces. No list has them all. */
public final class TroubleWords {
    public static final String OVERBOARD = "(MAN|PERSON|CREW|CREWMAN|CHILD|PASSENGER) OVER ?BOARD";
    public static final String SIGNAL = "(MAY ?DAY|SOS|DISTRESS|MOB|SART|EPIRB|" + OVERBOARD + "|ABANDON(ING)? SHIP)";
    public static final String CASUALTY =
            "(SINK(ING|S)|SUNK|FIRE|BURNING|EXPLOSION|FLOOD(ING|ED)|TAKING( ON| IN)? WATER|CAPSIZ\\w+|AGROUND"
                    + "|COLLISION|LISTING|ADRIFT|DISABLED|OVER ?BOARD|MOB|ABANDON(ING)? SHIP|INJUR\\w+|PIRA\\w+|ATTACK\\w*)";
    public static final String TROUBLE = SIGNAL + "|" + CASUALTY
            + "|\\w*MA[YI] ?DA[YI]\\w*|MAYDY|MADAY|M ?AIDE[RZ]|(SOS)+|DISTRES\\w*|PAN ?PAN\\w*|EMERGEN\\w+|HELP\\w*|HLP|SAVE (US|ME|OUR)"
            + "|(?<!NO |TUG |PILOT )ASSISTANCE|RESCUED?|MEDEVAC|MEDICAL|DOCTOR|UNCONSCIOUS|HEART ATTACK|BLEEDING|DYING|DEAD"
            + "|STROKE|BREATHING|HURT|WOUND\\w*|CASUALT\\w+|URGENT\\w*|SWEPT|WASHED|FELL|DRIFTING|RAMMED|HIT|BROKEN?|SHOTS?|PUMPS?"
            + "|WATER|LIST|SHIFTED|DIVERS?|SWIMMERS?|EXPLOD\\w+|BURN[TS]|LOST|CRACKED|DAMAGED?"
            + "|SINK|SANK|SINKNG|DROWN\\w*|GOING (DOWN|UNDER)|FOUNDER\\w*|ABANDON\\w*|(LIFE ?)?RAFT|(IN|INTO) THE SEA"
            + "|HOLED|LEAK\\w*|INGRESS|SWAMPED|OVERTURNED|DISMASTED|BREAKING UP|ON (THE )?(ROCKS|REEF)"
            + "|GROUNDED|COLLIDED|STRUCK|SMOKE|FLAMES|ABLAZE|FLARES?|MISSING|TRAPPED|HIJACK\\w*|ARMED|BOARDED|IN (GRAVE )?(DANGER|TROUBLE)"
            + "|NO (POWER|STEERING|PROPULSION|ENGINES?)|(ENGINE|STEERING) FAIL\\w*"
            + "|SOCORRO|AUXILIO|AYUDA|HUNDI\\w+|SECOURS|DETRESSE|NAUFRAG\\w+|HILFE|SEENOT|AIUTO|SOCCORSO|IMDAT|VOITHEIA";

    private static final Pattern ANY = Pattern.compile("\\b(?:S O S|M A Y D A Y|" + TROUBLE + ")\\b");

    private TroubleWords() {}

    public static boolean areIn(String text) {
        return ANY.matcher(text.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]+", " "))
                .find();
    }
}
