package org.halvern.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.halvern.client.HalvernClient;
import org.halvern.model.Fsync;
import org.halvern.model.Refusal;
import org.halvern.site.backup.BackupFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Backs a running site up into a new file, while its queries and writes go on.",
      "The file holds every write acknowledged before the command began, and is not encrypted."
    })
final class BackupCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--site", required = true, paramLabel = "S", description = "The site.")
  private String site = "";

  @Parameters(paramLabel = "FILE", description = "The file to create, such as a-2027-01-05.zip.")
  private Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (Files.exists(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " exists; a backup never replaces a file");
    }
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "there is no folder " + folder);
    }
    // Only its owner can read a temporary file, and the real name appears only once it is whole.
    Path draft = Files.createTempFile(folder, file.getFileName() + "-", ".partial");
    try {
      download(draft);
      BackupFile.Label label = BackupFile.verify(draft);
      Files.move(draft, file);
      Fsync.of(folder);
      out().printf("Backed up site %s into %s (%s)%n", site, file, counted(label.bytes(), "byte"));
      return Exit.DONE;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private void download(Path draft) throws IOException {
    try (HalvernClient client = cluster.client();
        InputStream body = client.downloadFromSite(site, "/v1/backup");
        FileChannel output = FileChannel.open(draft, StandardOpenOption.WRITE);
        var progress = Progress.ofBytes(err(), "Backing up", Progress.UNKNOWN)) {
      byte[] buffer = new byte[1 << 20];
      try {
        for (int n = body.read(buffer); n >= 0; n = body.read(buffer)) {
          for (ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, n); bytes.hasRemaining(); ) {
            progress.add(output.write(bytes));
          }
        }
        output.force(true);
      } catch (IOException e) {
        throw new IOException("the backup was cut off (" + e.getMessage() + "); run it again", e);
      }
    }
  }
}
