package dev.throng.gateway.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.throng.gateway.Tickets;
import dev.throng.gateway.TokenVerifier;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Issues login tokens as JWTs signed with HS256, and verifies those of any {@link TokenKeys}. Any thread may call it. */
@SuppressWarnings("JavaUtilDate") // The JWT library's API uses Date.
public final class JwtTokens implements TokenVerifier {

    private static final String AUDIENCE = "throng";
    private static final String PERFORMER_CLAIM = "performer";
    private static final String ROLES_CLAIM = "roles";
    private static final String PARTY_CLAIM = "party";
    private static final String MEMBERS_CLAIM = "members";
    private static final String AVATAR_CLAIM = "avatarId";
    private static final String UNKNOWN_KEY_MESSAGE =
            "token's signature has an alg and kid for which the gateway has no key";
    private static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);

    /** How far the issuer's clock may be ahead of this one. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(60);

    /** {@code json} keeps the fractions of seconds, which {@code claims} drops. */
    private record VerifiedPayload(JWTClaimsSet claims, Map<String, Object> json) {}

    private final TokenKeys.Source keys;
    private final InstantSource wallClock;

    public JwtTokens(byte[] secret, InstantSource wallClock) {
        var fixedKeys = new TokenKeys(secret, List.of());
        this(() -> fixedKeys, wallClock);
    }

    public JwtTokens(TokenKeys.Source keys, InstantSource wallClock) {
        this.keys = keys;
        this.wallClock = wallClock;
    }

    /** Signs a token that is issued now, whatever the times in {@code identity} are. */
    public String issueToken(Identity identity, Duration lifetime) {
        Instant now = wallClock.instant();
        var claims = new JWTClaimsSet.Builder()
                .subject(Long.toString(identity.avatarId()))
                .audience(AUDIENCE)
                .issueTime(Date.from(now))
                .expirationTime(Date.from(now.plus(lifetime)));
        if (identity.performer()) {
            claims.claim(PERFORMER_CLAIM, true);
        }
        if (!identity.roles().isEmpty()) {
            claims.claim(ROLES_CLAIM, identity.roles());
        }
        if (identity.party().groupId() != 0) {
            claims.claim(PARTY_CLAIM, identity.party().groupId());
            claims.claim(MEMBERS_CLAIM, identity.party().memberIds());
        }
        var token = new SignedJWT(HEADER, claims.build());
        try {
            token.sign(keys.getKeys().getSigner());
        } catch (JOSEException e) {
            throw new IllegalStateException("HS256 signing failed", e);
        }
        return token.serialize();
    }

    @Override
    public Identity verifyToken(String token) throws InvalidTokenException {
        VerifiedPayload payload = verifySignature(token);
        JWTClaimsSet claims = payload.claims;
        Instant now = wallClock.instant();
        Date expiry = claims.getExpirationTime();
        if (expiry == null || !now.isBefore(expiry.toInstant())) {
            throw new InvalidTokenException("token has expired or has no exp claim");
        }
        if (expiry.getTime() > Identity.MAX_EXPIRES_AT_MS) {
            throw new InvalidTokenException("token has exp=%d, which is beyond the year 9999; it must be in seconds"
                    .formatted(expiry.toInstant().getEpochSecond()));
        }
        Date start = claims.getNotBeforeTime();
        if (start != null && now.plus(MAX_CLOCK_SKEW).isBefore(start.toInstant())) {
            throw new InvalidTokenException("token has nbf=%d in the future; the gateway's time is %d"
                    .formatted(start.toInstant().getEpochSecond(), now.getEpochSecond()));
        }
        if (!claims.getAudience().contains(AUDIENCE)) {
            throw new InvalidTokenException("token needs the claim aud=" + AUDIENCE);
        }
        try {
            boolean performer = Boolean.TRUE.equals(claims.getBooleanClaim(PERFORMER_CLAIM));
            return new Identity(
                    Long.parseLong(Objects.toString(claims.getClaim(AVATAR_CLAIM), claims.getSubject())),
                    performer,
                    readParty(claims),
                    readIssuedAtMs(payload.json, now, expiry),
                    expiry.getTime(),
                    readRoles(claims));
        } catch (ParseException | IllegalArgumentException e) {
            throw new InvalidTokenException("token has an invalid claim: " + e.getMessage());
        }
    }

    @Override
    public Tickets findTickets() {
        return new Tickets(keys.getKeys().getTicketKey(), wallClock);
    }

    /** An issuer may sign with a new key as soon as it has published it, so an unknown key is looked for before a refusal. */
    @Override
    public CompletableFuture<Identity> verifyTokenAsync(String token, Executor executor) {
        var result = new CompletableFuture<Identity>();
        executor.execute(() -> completeVerification(token, executor, result, false));
        return result;
    }

    private void completeVerification(
            String token, Executor executor, CompletableFuture<Identity> result, boolean refreshed) {
        try {
            result.complete(verifyToken(token));
        } catch (InvalidTokenException e) {
            if (refreshed || !UNKNOWN_KEY_MESSAGE.equals(e.getMessage())) {
                result.completeExceptionally(e);
            } else {
                var _ = keys.requestRefresh()
                        .thenRunAsync(() -> completeVerification(token, executor, result, true), executor);
            }
        }
    }

    private VerifiedPayload verifySignature(String token) throws InvalidTokenException {
        try {
            SignedJWT parsed = SignedJWT.parse(token);
            requireValidSignature(parsed);
            Map<String, Object> json = parsed.getPayload().toJSONObject();
            return new VerifiedPayload(JWTClaimsSet.parse(json), json);
        } catch (ParseException | JOSEException | RuntimeException e) {
            // The header is parsed before it is authenticated, so an unchecked exception must not stop the node.
            throw new InvalidTokenException("token is not a signed JWT");
        }
    }

    private void requireValidSignature(SignedJWT token) throws JOSEException, InvalidTokenException {
        List<JWSVerifier> verifiers = keys.getKeys().listVerifiers(token.getHeader());
        for (JWSVerifier verifier : verifiers) {
            if (token.verify(verifier)) {
                return;
            }
        }
        throw new InvalidTokenException(verifiers.isEmpty() ? UNKNOWN_KEY_MESSAGE : "token has no valid signature");
    }

    /** An {@code iat} in the future would outrank every correct token until that time. */
    private static long readIssuedAtMs(Map<String, Object> json, Instant now, Date expiry)
            throws InvalidTokenException {
        if (!(json.get(JWTClaimNames.ISSUED_AT) instanceof Number seconds)) {
            return 0;
        }
        if (seconds.longValue() > now.plus(MAX_CLOCK_SKEW).getEpochSecond()) {
            throw new InvalidTokenException("token has iat=%d in the future; the gateway's time is %d"
                    .formatted(seconds.longValue(), now.getEpochSecond()));
        }
        Limits.requireRange("iat", seconds.longValue(), 0, expiry.toInstant().getEpochSecond());
        return Math.round(seconds.doubleValue() * 1000);
    }

    private static List<String> readRoles(JWTClaimsSet claims) throws ParseException {
        List<String> roles = Objects.requireNonNullElse(claims.getStringListClaim(ROLES_CLAIM), List.of());
        if (roles.stream().anyMatch(Objects::isNull)) {
            throw new IllegalArgumentException("roles must be strings");
        }
        return roles;
    }

    private static Roster readParty(JWTClaimsSet claims) throws ParseException {
        Long partyId = claims.getLongClaim(PARTY_CLAIM);
        if (partyId == null) {
            return Roster.NONE;
        }
        List<Long> memberIds = new ArrayList<>();
        for (Object member : Objects.requireNonNullElse(claims.getListClaim(MEMBERS_CLAIM), List.of())) {
            if (!(member instanceof Long memberId) || memberIds.contains(memberId)) {
                throw new IllegalArgumentException("members must be distinct integers");
            }
            memberIds.add(memberId);
        }
        return new Roster(partyId, 0, memberIds);
    }
}
