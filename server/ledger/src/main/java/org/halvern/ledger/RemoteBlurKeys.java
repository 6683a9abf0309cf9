package org.halvern.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Result;

/** Asks the ledger, which keeps each token's day. */
record RemoteBlurKeys(Ledger ledger) implements BlurKeys {
  @Override
  public Future<Grant> spendQuery(String token, long question, int weight) {
    return call(Command.newBuilder().setSpendQuery(token).setQuestion(question).setWeight(weight))
        .thenApply(result -> new Grant(result.getData(), result.getWasUnfinished()));
  }

  @Override
  public CompletableFuture<Boolean> noteOutcome(String token, long question, boolean unfinished) {
    Command.Builder command = Command.newBuilder().setQuestion(question);
    return call(unfinished ? command.setNoteUnfinished(token) : command.setNoteFinished(token))
        .thenApply(Result::hasDone);
  }

  @Override
  public CompletableFuture<Boolean> refund(String token, int weight) {
    return call(Command.newBuilder().setRefundQuery(token).setWeight(weight))
        .thenApply(Result::hasDone);
  }

  private CompletableFuture<Result> call(Command.Builder command) {
    return Ledger.inBackground(() -> ledger.callOnce(command));
  }
}
