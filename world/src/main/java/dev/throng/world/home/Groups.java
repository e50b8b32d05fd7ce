package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.MessageSender;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated rosters of the groups that one home shard owns. */
final class Groups {
    private record Group(Roster roster, List<Long> onlineMemberIds) {}

    private static final RecordCodec<Group> CODEC = RecordCodec.of(Group.class);

    private final MessageSender sender;
    private final Map<Long, Group> groups = new HashMap<>();

    Groups(MessageSender sender) {
        this.sender = sender;
    }

    @Nullable
    Roster findRoster(long groupId) {
        Group group = groups.get(groupId);
        return group == null ? null : group.roster;
    }

    boolean hasOnlineMember(long groupId) {
        Group group = groups.get(groupId);
        return group != null && !group.onlineMemberIds.isEmpty();
    }

    int size() {
        return groups.size();
    }

    void createParty(Roster party) {
        List<Long> memberIds = party.memberIds().stream().distinct().sorted().toList();
        groups.putIfAbsent(party.groupId(), new Group(new Roster(party.groupId(), 1, memberIds), List.of()));
    }

    void apply(GroupMessage message) {
        Group group = groups.getOrDefault(
                message.groupId(), new Group(new Roster(message.groupId(), 0, List.of()), List.of()));
        long avatarId = message.avatarId();
        boolean member = group.roster.memberIds().contains(avatarId);
        switch (message) {
            case GroupMessage.Join join -> {
                ActionStatus status = ActionStatus.OK;
                if (group.roster.memberIds().isEmpty() && !join.create()) {
                    status = ActionStatus.NOT_FOUND;
                } else if (!member && group.roster.memberIds().size() == Limits.MAX_GROUP_SIZE) {
                    status = ActionStatus.GROUP_FULL;
                } else {
                    group = changeMembership(group, avatarId, true);
                }
                sender.sendToEntity(avatarId, 0, new EntityMessage.GroupReply(join.sequence(), status, group.roster));
            }
            case GroupMessage.Leave leave -> {
                Roster roster = changeMembership(group, avatarId, false).roster;
                if (leave.sequence() != 0) {
                    sender.sendToEntity(
                            avatarId, 0, new EntityMessage.GroupReply(leave.sequence(), ActionStatus.OK, roster));
                }
            }
            case GroupMessage.Presence presence -> {
                if (member) {
                    groups.put(
                            message.groupId(),
                            new Group(group.roster, setMember(group.onlineMemberIds, avatarId, presence.online())));
                    if (presence.rosterVersion() < group.roster.version()) {
                        sender.sendToEntity(avatarId, 0, new EntityMessage.RosterChanged(group.roster));
                    }
                }
            }
        }
    }

    void write(ByteWriter writer) {
        writer.writeVarint(groups.size());
        groups.values().forEach(group -> CODEC.write(writer, group));
    }

    void read(ByteReader reader) {
        groups.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Group group = CODEC.read(reader);
            groups.put(group.roster.groupId(), group);
        }
    }

    private Group changeMembership(Group group, long avatarId, boolean member) {
        long groupId = group.roster.groupId();
        var roster =
                new Roster(groupId, group.roster.version() + 1, setMember(group.roster.memberIds(), avatarId, member));
        var changed = new Group(roster, setMember(group.onlineMemberIds, avatarId, member));
        if (roster.memberIds().isEmpty()) {
            groups.remove(groupId);
        } else {
            groups.put(groupId, changed);
        }
        for (long memberId : roster.memberIds()) {
            if (memberId != avatarId) {
                sender.sendToEntity(memberId, 0, new EntityMessage.RosterChanged(roster));
            }
        }
        return changed;
    }

    /** Returns {@code ids} in ascending order, with or without {@code id}. */
    private static List<Long> setMember(List<Long> ids, long id, boolean present) {
        Set<Long> changed = new TreeSet<>(ids);
        if (present) {
            changed.add(id);
        } else {
            changed.remove(id);
        }
        return List.copyOf(changed);
    }
}
