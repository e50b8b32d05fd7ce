package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.InputRecords;

/**
 * The inputs of a log entry that are not among its {@link PackedSteps}. Each is a byte of flags, the fields that these name in
 * their order, and the heading. An action and its hint follow that. Differences refer to the previous input, or to zeros, so an entry
 * needs no state to be read, and is smallest in the order of avatars.
 *
 * <p>For example, {@code 08 7F 40} is the next avatar with the same session epoch and sequence, the step (7, -1, 0) and the heading 64.
 */
public final class PackedInputs {
    /** The avatar identifier's difference as a signed varint; otherwise it is 1. */
    private static final int AVATAR_FLAG = 1;

    /** The session epoch as a varint. */
    private static final int EPOCH_FLAG = 1 << 1;

    /** The sequence's difference as a signed varint. */
    private static final int SEQUENCE_FLAG = 1 << 2;

    /** dx and dy in four bits each. */
    private static final int SHORT_STEP_FLAG = 1 << 3;

    /** dx and dy in a byte each. */
    private static final int LONG_STEP_FLAG = 1 << 4;

    /** dz in a byte. */
    private static final int HEIGHT_FLAG = 1 << 5;

    private static final int ACTION_FLAG = 1 << 6;

    private final ByteReader reader;
    private long avatarId;
    private long sessionEpoch;
    private long sequence;
    private int hint;

    /** Reads the result of {@link #packRecords}. */
    public PackedInputs(byte[] bytes) {
        reader = new ByteReader(bytes);
    }

    /** Converts valid {@link InputRecords}, and keeps their order. */
    public static byte[] packRecords(ByteWriter records) {
        var source = new ByteReader(records.array(), 0, records.size());
        var target = new ByteWriter(records.size());
        long previousAvatarId = 0;
        long previousEpoch = 0;
        long previousSequence = 0;
        while (source.hasRemaining()) {
            long avatarId = source.readVarint();
            long epoch = source.readVarint();
            long sequence = source.readVarint();
            int dx = source.readByte();
            int dy = source.readByte();
            int dz = source.readByte();
            int heading = source.readByte();
            int flags = (avatarId == previousAvatarId + 1 ? 0 : AVATAR_FLAG)
                    | (epoch == previousEpoch ? 0 : EPOCH_FLAG)
                    | (sequence == previousSequence ? 0 : SEQUENCE_FLAG)
                    | chooseStepFlag(dx, dy)
                    | (dz == 0 ? 0 : HEIGHT_FLAG)
                    | (source.readVarint() == 0 ? 0 : ACTION_FLAG);
            target.writeByte(flags);
            if ((flags & AVATAR_FLAG) != 0) {
                target.writeSigned(avatarId - previousAvatarId);
            }
            if ((flags & EPOCH_FLAG) != 0) {
                target.writeVarint(epoch);
            }
            if ((flags & SEQUENCE_FLAG) != 0) {
                target.writeSigned(sequence - previousSequence);
            }
            if ((flags & SHORT_STEP_FLAG) != 0) {
                target.writeByte(dx << 4 | (dy & 0xF));
            } else if ((flags & LONG_STEP_FLAG) != 0) {
                target.writeByte(dx);
                target.writeByte(dy);
            }
            if ((flags & HEIGHT_FLAG) != 0) {
                target.writeByte(dz);
            }
            target.writeByte(heading);
            if ((flags & ACTION_FLAG) != 0) {
                int offset = source.position();
                Action.CODEC.read(source);
                source.readVarint();
                target.writeRaw(source.array(), offset, source.position() - offset);
            }
            previousAvatarId = avatarId;
            previousEpoch = epoch;
            previousSequence = sequence;
        }
        return target.toByteArray();
    }

    public boolean hasNextInput() {
        return reader.hasRemaining();
    }

    /** Returns the next input. The other methods then describe it. */
    public Input readInput() {
        int flags = reader.readUnsignedByte();
        avatarId += (flags & AVATAR_FLAG) == 0 ? 1 : reader.readSigned();
        sessionEpoch = (flags & EPOCH_FLAG) == 0 ? sessionEpoch : reader.readVarint();
        sequence += (flags & SEQUENCE_FLAG) == 0 ? 0 : reader.readSigned();
        int dx = 0;
        int dy = 0;
        if ((flags & SHORT_STEP_FLAG) != 0) {
            int step = reader.readByte();
            dx = step >> 4;
            dy = step << 28 >> 28;
        } else if ((flags & LONG_STEP_FLAG) != 0) {
            dx = reader.readByte();
            dy = reader.readByte();
        }
        int dz = (flags & HEIGHT_FLAG) == 0 ? 0 : reader.readByte();
        int heading = reader.readUnsignedByte();
        Action action = (flags & ACTION_FLAG) == 0 ? null : Action.CODEC.read(reader);
        hint = action == null ? 0 : (int) reader.readVarint();
        return new Input(dx, dy, dz, heading, action);
    }

    public long getAvatarId() {
        return avatarId;
    }

    public long getSessionEpoch() {
        return sessionEpoch;
    }

    public long getSequence() {
        return sequence;
    }

    /** See {@link InputRecords#write}. */
    public int getHint() {
        return hint;
    }

    private static int chooseStepFlag(int dx, int dy) {
        if (dx == 0 && dy == 0) {
            return 0;
        }
        return dx >= -8 && dx < 8 && dy >= -8 && dy < 8 ? SHORT_STEP_FLAG : LONG_STEP_FLAG;
    }
}
