package harborwatch.feeds.asterix;

import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.jspecify.annotations.Nullable;

/** The ASTERIX categories that are read. Each lists its items in the order of a record, as number=layout. */
@SuppressWarnings("ImmutableEnumChecker") // The layouts are never changed.
enum Category {
    /** Surface movement radar, edition 1.1. */
    CAT010(10, """
            010=2 000=1 020=x1 140=3 041=8 040=4 042=4 200=4 202=4 161=2 170=x1 060=2 220=3 245=7 250=r8 300=1 090=2
            091=2 270=x1 550=1 310=1 500=4 280=r2 131=1 210=2 999=- 999=e 999=e"""),
    /** ADS-B, editions 2.1 and later. */
    CAT021(21, """
            010=2 040=x1 161=2 015=1 071=3 130=6 131=8 072=3 150=2 151=2 080=3 073=3 074=4 075=3 076=4 140=2 090=x1
            210=1 070=2 230=2 145=2 152=2 200=1 155=2 157=2 160=4 165=2 077=3 170=6 020=1 220=(2,2,2,1) 146=2 148=2
            110=(x1,r15) 016=1 008=1 271=y 132=1 250=r8 260=7 400=1 295=(1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1)
            999=- 999=- 999=- 999=- 999=- 999=e 999=e"""),
    /** A radar's north markers and sector crossings, editions 1.27 to 1.29. */
    CAT034(34, """
            010=2 000=1 030=3 020=1 041=2 050=(1,-,-,1,1,2) 060=(1,-,-,1,1,1) 070=r2 100=8 110=1 120=8 090=2 999=e
            999=e"""),
    /** A radar's plots, editions 1.15 to 1.32. */
    CAT048(48, """
            010=2 140=3 020=x1 040=4 070=2 090=2 130=(1,1,1,1,1,1,1) 220=3 240=6 250=r8 161=2 042=4 200=4 170=x1 210=4
            030=x1 080=2 100=4 110=2 120=(2,r6) 230=2 260=7 055=1 050=2 065=1 060=2 999=e 999=e"""),
    /** System tracks, editions 1.16 to 1.19 and the earlier ones of the same layout. */
    CAT062(62, """
            010=2 999=- 015=1 070=3 105=8 100=6 185=4 210=2 060=2 245=7
            380=(3,6,2,2,2,2,2,x1,r15,2,2,7,2,2,2,2,2,2,1,8,1,6,2,1,r8,2,2,2) 040=2 080=x1 290=(1,1,1,1,2,1,1,1,1,1)
            200=1 295=(1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1) 136=2 130=2 135=2 220=2
            390=(2,7,4,1,4,1,4,4,3,2,2,r4,6,1,7,7,2,7) 270=x1 300=1 110=(1,4,6,2,2,1,1) 120=2 510=x3
            500=(4,2,4,1,1,2,2,1) 340=(2,4,2,2,2,1) 999=- 999=- 999=- 999=- 999=- 999=e 999=e""");

    static final int MAX_ITEMS = 49;

    private static final @Nullable Category[] BY_NUMBER = new Category[256];

    static {
        for (Category category : values()) {
            BY_NUMBER[category.number] = category;
        }
    }

    private final int number;
    private final int[] positionOfItem = new int[1000];
    private final Item layout;

    Category(int number, String items) {
        this.number = number;
        List<Item> parts = new ArrayList<>();
        new Scanner(items).forEachRemaining(entry -> {
            positionOfItem[Integer.parseInt(entry.substring(0, 3))] = parts.size();
            parts.add(Item.parse(entry.substring(4)));
        });
        this.layout = Item.compound(parts);
    }

    static @Nullable Category of(int number) {
        return BY_NUMBER[number];
    }

    int number() {
        return number;
    }

    Item layout() {
        return layout;
    }

    /** An item's place in the record, from 0. */
    int position(int item) {
        return positionOfItem[item];
    }
}
