package dev.throng.protocol.access;

import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.regex.Pattern;

/** A role is a name that the studio chooses. An avatar has those of its token, and those that a command has set. */
public final class Roles {
    /** The role of a token with the claim {@code performer}. */
    public static final String PERFORMER = "performer";

    /** The most roles in one token, command or field of the settings. */
    public static final int MAX_COUNT = 8;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.:-]{1,32}");

    private Roles() {}

    /** Returns {@code roles} sorted and distinct. An error names {@code fieldName}. */
    public static List<String> normalizeNames(String fieldName, List<String> roles) {
        if (roles.isEmpty()) {
            return List.of();
        }
        Limits.requireRange(fieldName + ".length", roles.size(), 0, MAX_COUNT);
        for (int index = 0; index < roles.size(); index++) {
            if (!NAME.matcher(roles.get(index)).matches()) {
                throw new IllegalArgumentException(
                        "%s[%d] must have 1 to 32 of the characters A-Z a-z 0-9 _ . : -".formatted(fieldName, index));
            }
        }
        return roles.stream().distinct().sorted().toList();
    }
}
