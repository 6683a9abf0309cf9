package org.halvern.cli.load;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.common.VocabularyUpload;
import org.halvern.client.HalvernClient;
import org.halvern.formats.Notation;
import org.halvern.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "vocabulary",
    description = {
      "Loads the network's vocabulary: codes' names and synonyms, and the hierarchy behind UNDER.",
      "It replaces the vocabulary for new snapshots; earlier ones keep theirs. Loading the same"
          + " one again changes nothing."
    })
public final class VocabularyCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--encoding", paramLabel = "NAME", description = NotationOptions.ENCODING_HELP)
  private Charset encoding = Notation.DEFAULT.encoding();

  @Parameters(
      paramLabel = "FOLDER",
      description =
          "Holds OMOP's concept.csv, concept_ancestor.csv and concept_relationship.csv, plain, gzipped or as Parquet.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, folder + " is not a folder");
    }
    try (HalvernClient client = cluster.client()) {
      VocabularyUpload.load(
          client, folder, new Notation(ZoneOffset.UTC, null, null, encoding), out(), err());
    }
    return ExitCode.DONE;
  }
}
