package org.halvern.formats.table;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.nio.file.Path;
import org.halvern.model.Refusal;

/** Keeps from the Parquet library the files that it would misread. */
public final class ParquetCodecs {
  private ParquetCodecs() {}

  /**
   * Opens a file whose values are to be read. Hardwood 1.1.0 takes a block of Hadoop's LZ4 for
   * uncompressed if its two sizes are equal, and then gives other values with no error.
   */
  public static ParquetFileReader open(Path file) throws IOException {
    ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file));
    if (reader.getFileMetaData().rowGroups().stream()
        .flatMap(group -> group.columns().stream())
        .anyMatch(chunk -> chunk.metaData().codec() == CompressionCodec.LZ4)) {
      reader.close();
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          file
              + " has Parquet's deprecated codec LZ4 in Hadoop's framing, which is not read; write it with Snappy, gzip, zstd or LZ4_RAW");
    }
    return reader;
  }
}
