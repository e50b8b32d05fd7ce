package dev.throng.protocol.client;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.access.ActionKind;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.settings.Cue;
import java.util.List;

/** One value of every session message, action and event. */
final class SessionExamples {
    static final Position SPAWN = new Position(10_000, 20_000, 0);
    static final Roster ROSTER = new Roster(5, 2, List.of(7L, 8L, Ids.MAX_STUDIO_ID));
    static final Trade TRADE = new Trade(7, 12, 8, 112, 128);
    static final Endpoint GATEWAY = new Endpoint(3, "a", "ws://h");

    static final List<ClientMessage> CLIENT_MESSAGES = List.of(
            new ClientMessage.Hello(4, "abc"),
            new ClientMessage.Login(99, SPAWN, 0, false),
            new ClientMessage.Login(Ids.MAX_ID, new Position(Limits.WORLD_SIZE, 0, Limits.WORLD_HEIGHT), 1_500, true),
            new ClientMessage.Resume(99, 1, 65, 4, 2, List.of(8L), new byte[0], List.of()),
            new ClientMessage.Resume(
                    99, 1, 0, 300, 298, List.of(), new byte[] {1, -1}, List.of(new GroupCursor(5, 70, 51))),
            new ClientMessage.Release(),
            new ClientMessage.Prepare(),
            new ClientMessage.Ping(),
            new ClientMessage.Pin(8, true),
            new ClientMessage.Voice(1, new byte[] {1, 2, 3}),
            new ClientMessage.ClockRequest(1000),
            new ClientMessage.WaitForTeleport());

    static final List<GatewayMessage> GATEWAY_MESSAGES = List.of(
            new GatewayMessage.Welcome(7, GATEWAY),
            new GatewayMessage.LoginPending(),
            new GatewayMessage.Attached(
                    1,
                    new AvatarState(7, 2, 0, SPAWN, 0, Roster.NONE, List.of(112L), List.of(), List.of(), new byte[0])),
            new GatewayMessage.Attached(
                    3,
                    new AvatarState(
                            7,
                            900,
                            850,
                            SPAWN,
                            255,
                            ROSTER,
                            List.of(113L, Ids.MIN_GRANTED_ITEM_ID),
                            List.of(TRADE),
                            List.of(new EntityEvent.ActionResult(11, ActionStatus.OUT_OF_REACH)),
                            new byte[] {9},
                            List.of("ticket"),
                            List.of(8L),
                            true)),
            new GatewayMessage.Resumed(),
            new GatewayMessage.ResetRequired(),
            new GatewayMessage.Redirect(GATEWAY, List.of(2, 300)),
            new GatewayMessage.StandbyCandidates(
                    List.of(GATEWAY, new Endpoint(4, "b", "wss://example.com:7000/")), 400),
            new GatewayMessage.Ready(),
            new GatewayMessage.Health(true, new byte[3]),
            new GatewayMessage.Health(false, new byte[0]),
            new GatewayMessage.Voice(8, 1, 70, new byte[] {1, 2, 3}),
            new GatewayMessage.ClockReply(1000, 300),
            new GatewayMessage.GroupPosition(new GroupCursor(5, 70, 51), true),
            new GatewayMessage.GroupChat(5, 71, 8, 900, "héllo 🎵"),
            new GatewayMessage.GroupEnded(5, false),
            new GatewayMessage.Late(),
            new GatewayMessage.QueuePosition(300),
            new GatewayMessage.Cues(
                    List.of(new Cue(9, "fireworks", "héllo 🎵", 100, 200, 300, 400, 5_000, 8_000, 18_000))),
            new GatewayMessage.ClusterTime(1000, 5_020),
            new GatewayMessage.AccessAreas(
                    3,
                    List.of(new AccessArea(
                            "stage",
                            100,
                            200,
                            300,
                            400,
                            false,
                            List.of("performer"),
                            List.of(ActionKind.PUSH),
                            List.of("crew"),
                            150,
                            30_000))));

    static final List<Action> ACTIONS = List.of(
            new Action.Emote(3),
            new Action.Chat(true, "héllo 🎵"),
            new Action.Teleport(SPAWN, true),
            new Action.Push(8, -200, 15),
            new Action.OfferTrade(8, 112, 0),
            new Action.AcceptTrade(7, 12, 128),
            new Action.DeclineTrade(7, 12),
            new Action.CancelTrade(8, 12),
            new Action.Drop(112),
            new Action.Pickup(Ids.MIN_ALLOCATED_ID + 1),
            new Action.CreateGroup(),
            new Action.InviteToGroup(8),
            new Action.JoinGroup(5),
            new Action.LeaveGroup(),
            new Action.Logout(),
            new Action.Custom(new byte[] {0, -128}),
            new Action.UseObject(Ids.MIN_SHARED_OBJECT_ID + 1, 112, new byte[] {1}),
            new Action.Block(8, true));

    static final List<EntityEvent> EVENTS = List.of(
            new EntityEvent.Emoted(3),
            new EntityEvent.Chatted(4, 0, "hi"),
            new EntityEvent.Pushed(7, 5, -200, 15),
            new EntityEvent.Teleported(7, 6, -1_000_000, 2_000_000, 0),
            new EntityEvent.CustomStateChanged(new byte[] {9}),
            new EntityEvent.ActionResult(6, ActionStatus.PENDING),
            new EntityEvent.ItemAdded(128),
            new EntityEvent.ItemRemoved(112),
            new EntityEvent.TradeOpened(TRADE),
            new EntityEvent.TradeClosed(7, 12, ActionStatus.DECLINED),
            new EntityEvent.Invited(5, 8),
            new EntityEvent.GroupChanged(ROSTER),
            new EntityEvent.SessionStarted(2),
            new EntityEvent.RolesChanged(List.of("ticket")),
            new EntityEvent.BlockChanged(8, true),
            new EntityEvent.MuteChanged(true),
            new EntityEvent.Kicked(true, "spam"));

    /** The inputs with sequence numbers 1 and 2. */
    static final List<Input> INPUTS =
            List.of(new Input(5, -5, 0, 64, null), new Input(0, 0, 0, 64, new Action.Emote(3)));

    private SessionExamples() {}

    static byte[] encodeInputs() {
        var queue = new InputQueue();
        INPUTS.forEach(queue::add);
        var writer = new ByteWriter();
        queue.writeMessage(writer, 1);
        return writer.toByteArray();
    }
}
