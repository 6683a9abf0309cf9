package org.halvern.replication.state;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.halvern.node.DataFolder;
import org.halvern.replication.DiskSpace;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.Witness;
import org.halvern.replication.files.Checkpoints;
import org.halvern.replication.peers.Attachments;
import org.halvern.replication.peers.CatchUp;
import org.halvern.replication.peers.FileCopier;
import org.halvern.replication.peers.Peers;

/**
 * What lasts as long as a replica does, through every restart of its consensus.
 *
 * @param start tells this start of the node from every other
 */
public record ReplicaContext(
    long start,
    Path folder,
    Peers peers,
    Witness witness,
    Tuning tuning,
    DiskSpace space,
    Provenance provenance,
    IdentityFile identity,
    Checkpoints checkpoints,
    Attachments attachments,
    CatchUp catchUp,
    Applier applier,
    Digests digests,
    Divergence divergence,
    FormatSwitch formatSwitch,
    SupervisorSignals signals) {

  public static Path folderIn(Path dataDir) {
    return dataDir.resolve(DataFolder.HISTORY);
  }

  public static Checkpoints checkpointsIn(Path folder) {
    return new Checkpoints(folder.resolve("checkpoints"));
  }

  public static Path attachmentsIn(Path folder) {
    return folder.resolve("attachments");
  }

  public static ReplicaContext of(
      DataFolder dataFolder,
      Peers network,
      ReplicatedState state,
      Witness witness,
      Tuning tuning,
      DiskSpace space)
      throws IOException {
    Path folder = folderIn(dataFolder.path());
    Provenance provenance = new Provenance(dataFolder);
    Peers peers = new OriginCheck(network, provenance);
    SupervisorSignals signals = new SupervisorSignals();
    Divergence divergence = new Divergence(peers.self(), folder);
    Digests digests = new Digests(peers, divergence, tuning.digestPeriod());
    FileCopier copier = new FileCopier(peers, space);
    Checkpoints checkpoints = checkpointsIn(folder);
    Attachments attachments = new Attachments(attachmentsIn(folder), peers, copier);
    FormatSwitch formatSwitch = new FormatSwitch(peers, digests::compareSoon);
    return new ReplicaContext(
        new SecureRandom().nextLong(),
        folder,
        peers,
        witness,
        tuning,
        space,
        provenance,
        new IdentityFile(folder),
        checkpoints,
        attachments,
        new CatchUp(folder.resolve("incoming"), peers, copier, checkpoints),
        new Applier(state, attachments, checkpoints, provenance, digests, formatSwitch),
        digests,
        divergence,
        formatSwitch,
        signals);
  }
}
