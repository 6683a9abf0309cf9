package org.halvern.ledger;

import com.google.common.collect.ImmutableSortedMap;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Optional;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.DirectoryPlace;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.Version;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Directory;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Withdrawals;

/** Converts between the ledger's messages and the types that its callers use. */
final class Messages {
  private Messages() {}

  static Result accepted(Result result) {
    if (result.hasRefused()) {
      throw new Refusal(
          ErrorCode.valueOf(result.getRefused().getKind()), result.getRefused().getMessage());
    }
    return result;
  }

  static Refusal noAnswer(Duration timeout, String detail) {
    return new Refusal(
        ErrorCode.NO_LEDGER,
        "the ledger gave no answer in %d ms: it needs a majority of its nodes running and in reach%s"
            .formatted(timeout.toMillis(), detail));
  }

  static Snapshot snapshot(Cut cut) {
    ImmutableSortedMap.Builder<String, SiteVersion> sites = ImmutableSortedMap.naturalOrder();
    cut.getVersionsList().forEach(version -> sites.put(version.getSite(), version(version)));
    DirectoryPlace place = cut.getDirectory();
    WithdrawalsNow withdrawals = cut.getWithdrawals();
    return new Snapshot(
        cut.getId(),
        cut.getSequence(),
        sites.buildOrThrow(),
        cut.getVocabularyVersion(),
        cut.getRules(),
        new Directory.Place(
            place.getPages(),
            place.getHash(),
            place.getErasures(),
            new Withdrawals.Id(
                withdrawals.getDigest(), withdrawals.getWhoIsHidden(), withdrawals.getErased()),
            withdrawals.getWhoIsHidden() != cut.getWhoWasHidden(),
            withdrawals.getInDoubt() && withdrawals.getHidden() > withdrawals.getErased()),
        cut.getDay() == 0 ? Optional.empty() : Optional.of(LocalDate.ofEpochDay(cut.getDay())),
        cut.getIsMisdated());
  }

  static SiteVersion version(Version version) {
    return new SiteVersion(
        version.getVersion(),
        version.getPoint().getPosition(),
        version.getPoint().getHash(),
        version.getWaitingPartsList(),
        version.getReleasedPartsList(),
        version.getPatientCount(),
        version.getRowsChanged(),
        version.getHistory(),
        version.getUnknown(),
        version.getVerdicts());
  }

  static SiteVersion floor(Standing standing) {
    return version(
        standing.getVersion().toBuilder()
            .setPoint(standing.getFloor())
            .setVerdicts(standing.getVerdicts())
            .build());
  }
}
