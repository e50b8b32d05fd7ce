package dev.throng.gateway.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import dev.throng.gateway.TokenVerifier.InvalidTokenException;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JwtTokensTest {
    private static final byte[] SECRET = "s".repeat(32).getBytes(StandardCharsets.UTF_8);
    private static final Identity IDENTITY = new Identity(7, true, new Roster(3, 0, List.of(7L, Ids.MAX_STUDIO_ID)));

    private Instant now = Instant.ofEpochSecond(1000);
    private final JwtTokens tokens = new JwtTokens(SECRET, () -> now);
    private final String token = tokens.issueToken(IDENTITY, Duration.ofSeconds(60));

    @Test
    void tokenCarriesTheIdentityUntilItExpires() throws InvalidTokenException {
        now = now.plusSeconds(59);
        assertThat(tokens.verifyToken(token)).isEqualTo(new Identity(7, true, IDENTITY.party(), 1_000_000, 1_060_000));

        now = now.plusSeconds(1);
        assertRefused(token, "expired");
    }

    @Test
    void refusesAnotherSecretAndAnUnsignedToken() {
        assertRefused(new JwtTokens(new byte[32], () -> now).issueToken(IDENTITY, Duration.ofSeconds(60)), "signature");

        String header = Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString("{\"alg\":\"none\"}".getBytes(StandardCharsets.UTF_8));
        assertRefused(header + token.substring(token.indexOf('.'), token.lastIndexOf('.') + 1), "not a signed JWT");
    }

    @Test
    void checksTheDocumentedClaims() throws JOSEException, InvalidTokenException {
        assertThat(tokens.verifyToken(sign("'sub':'7','aud':'throng','exp':2000")))
                .isEqualTo(new Identity(7, false, Roster.NONE, 0, 2_000_000));
        assertThat(tokens.verifyToken(sign("'sub':'7','aud':'throng','exp':2000,'iat':999.25"))
                        .issuedAtMs())
                .isEqualTo(999_250);
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'iat':999000"), "iat=999000");
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'iat':'999'"), "token");
        assertRefused(sign("'sub':'7','aud':'throng'"), "exp");
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'nbf':1061"), "nbf=1061");
        assertThat(tokens.verifyToken(sign("'sub':'7','aud':'throng','exp':2000,'nbf':1060"))
                        .avatarId())
                .isEqualTo(7);
        assertRefused(sign("'sub':'7','aud':'shop','exp':2000"), "aud=throng");
        assertRefused(sign("'aud':'throng','exp':2000"), "invalid claim");
        assertThat(tokens.verifyToken(sign("'sub':'user|a1','avatarId':9,'aud':'throng','exp':2000"))
                        .avatarId())
                .isEqualTo(9);
        assertRefused(sign("'sub':'7','avatarId':1.5,'aud':'throng','exp':2000"), "invalid claim");
        assertRefused(sign("'sub':'0','aud':'throng','exp':2000"), "avatarId=0");
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'party':3,'members':[8]"), "does not list avatarId=7");
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'party':3,'members':[7,7]"), "distinct");
    }

    @Test
    void refusesTimesInMillisecondsAndIssueTimeBeyondClockSkew() throws JOSEException, InvalidTokenException {
        assertThat(tokens.verifyToken(sign("'sub':'7','aud':'throng','exp':2000,'iat':1060"))
                        .issuedAtMs())
                .isEqualTo(1_060_000);
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000,'iat':1061"), "iat=1061 in the future");
        assertRefused(sign("'sub':'7','aud':'throng','exp':2000000,'iat':1000000"), "iat=1000000 in the future");
        assertRefused(sign("'sub':'7','aud':'throng','exp':1800000000000"), "must be in seconds");
    }

    @Test
    void refusesEveryMutationOfTheSignedPart() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            char[] characters = token.toCharArray();
            characters[random.nextInt(token.lastIndexOf('.'))] ^= (char) random.nextInt(1, 128);
            assertRefused(new String(characters), "token");
        }
    }

    private void assertRefused(String refusedToken, String expectedMessage) {
        assertThatThrownBy(() -> tokens.verifyToken(refusedToken))
                .isInstanceOf(InvalidTokenException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static String sign(String claims) throws JOSEException {
        var signed =
                new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload("{" + claims.replace('\'', '"') + "}"));
        signed.sign(new MACSigner(SECRET));
        return signed.serialize();
    }
}
