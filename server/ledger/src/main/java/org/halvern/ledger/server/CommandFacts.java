package org.halvern.ledger.server;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seen;
import org.halvern.model.WithdrawalKey;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;

/** Adds to a command what only this node can tell, before it is logged. */
record CommandFacts(ClusterDirectory directory, Replica replica, Reviewer reviewer) {
  /** Only the log can tell a turn of this history from one of a history that was lost. */
  Command withTurnChecked(Command command) {
    if (!command.getTurn().hasMark()) {
      return command;
    }
    Seen mark = command.getTurn().getMark();
    if (!holds(mark)) {
      // This node may only be behind.
      var _ = reviewer.commit(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
    }
    return command.toBuilder().setTurn(command.getTurn().toBuilder().setLost(!holds(mark))).build();
  }

  private boolean holds(Seen mark) {
    return replica.holds(new Mark(mark.getPosition(), mark.getHash()));
  }

  /** It is read each time, since a new bundle needs no restart. Older bundles lack it. */
  Command withKey(Command command) throws IOException {
    if (!command.hasTakeBallot()
        && !command.hasHandInWithdrawals()
        && !command.getRebuild().getLostSecret()) {
      return command;
    }
    return command.toBuilder()
        .setWithdrawalKey(
            Files.exists(directory.clusterSecretFile())
                ? ByteString.copyFrom(WithdrawalKey.derive(directory.readClusterSecret()))
                : ByteString.EMPTY)
        .build();
  }
}
