package org.halvern.cli.admin;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.client.HalvernClient;
import org.halvern.model.Draft;
import org.halvern.model.Refusal;
import org.halvern.node.config.Group;
import org.halvern.replication.BackupFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Backs a running site, or the ledger, up into a new file, while its queries and writes go on.",
      "The file holds every write acknowledged before the command began, and is not encrypted."
    })
public final class BackupCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  private static final class Subject {
    @Option(names = "--site", required = true, paramLabel = "S", description = "The site.")
    @Nullable String site;

    @Option(
        names = "--ledger",
        required = true,
        description = "The ledger: snapshots, pins, vocabularies and the audit trail.")
    boolean ledger;

    String name() {
      return ledger ? Group.LEDGER : "site " + site;
    }
  }

  @ArgGroup(multiplicity = "1")
  private Subject subject = new Subject();

  @Parameters(paramLabel = "FILE", description = "The file to create, such as a-2027-01-05.zip.")
  private Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    requireNewFile();
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "there is no folder " + folder);
    }
    for (File other : Draft.allIn(folder)) {
      err()
          .printf(
              "%s may hold events. Delete it unless another command is still writing it.%n", other);
    }
    try (Draft draft = Draft.in(folder)) {
      download(draft.path());
      BackupFile.Label label = BackupFile.verify(draft.path());
      requireNewFile();
      draft.saveAs(file);
      out()
          .printf(
              "Backed up %s into %s (%s)%n", subject.name(), file, counted(label.bytes(), "byte"));
      return ExitCode.DONE;
    }
  }

  private void requireNewFile() {
    if (Files.exists(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " exists; a backup never replaces a file");
    }
  }

  private void download(Path draft) throws IOException {
    try (HalvernClient client = cluster.client();
        InputStream body =
            subject.site == null
                ? client.downloadFromLedger("/v1/admin/backup")
                : client.downloadFromSite(subject.site, "/v1/backup");
        FileChannel output = FileChannel.open(draft, StandardOpenOption.WRITE);
        var progress = ProgressDisplay.ofBytes(err(), "Backing up", ProgressDisplay.UNKNOWN)) {
      byte[] buffer = new byte[1 << 20];
      try {
        for (int n = body.read(buffer); n >= 0; n = body.read(buffer)) {
          for (ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, n); bytes.hasRemaining(); ) {
            progress.add(output.write(bytes));
          }
        }
      } catch (IOException e) {
        throw new IOException("the backup was cut off (" + e.getMessage() + "); run it again", e);
      }
    }
  }
}
