package org.halvern.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import io.javalin.http.Context;
import java.util.Base64;
import java.util.Map;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Turn;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;

/** Gives out the turns that order an admin's acts. See journal/turns-of-an-admin.md. */
public record TurnRoute(Ledger ledger, Supplier<Seen> seen) {
  void addTo(HttpServer http) {
    http.post(HttpServer.TURNS_PATH, Permission.ADMIN, (request, _) -> send(request, take()));
  }

  Turn take() {
    Cut newest =
        ledger.call(Command.newBuilder().setNewestSnapshot(Nothing.getDefaultInstance())).getCut();
    return turnOf(seen.get(), newest.getSequence());
  }

  /** Answers with the turn of a committed entry, at which that snapshot was the newest. */
  public static void send(Context request, Seen mark, long snapshot) {
    send(request, turnOf(mark, snapshot));
  }

  private static Turn turnOf(Seen mark, long snapshot) {
    return Turn.newBuilder().setMark(mark).setSnapshot(snapshot).build();
  }

  private static void send(Context request, Turn turn) {
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(turn.toByteArray());
    Json.send(request, 200, Map.of("turn", text));
  }

  static Turn parse(String text) {
    Turn turn;
    try {
      turn = Turn.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      turn = Turn.getDefaultInstance();
    }
    if (turn.getMark().getPosition() <= 0 || turn.getSnapshot() <= 0) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the header %s must be a whole turn, as POST %s gives it"
              .formatted(HttpServer.TURN_HEADER, HttpServer.TURNS_PATH));
    }
    return turn;
  }
}
