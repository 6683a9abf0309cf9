package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.cli.common.ExitCode;
import org.halvern.formats.EventFileReader;
import org.halvern.formats.Notation;
import org.halvern.model.Event;

/** What one command printed and returned. */
public record Run(int exitCode, String out, String err) {
  /** Runs a command in this process. */
  public static Run of(Object... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] words = Arrays.stream(args).map(String::valueOf).toArray(String[]::new);
    int exitCode = Halvern.run(new PrintWriter(out), new PrintWriter(err), words);
    return new Run(exitCode, out.toString(), err.toString());
  }

  public Run expect(int expectedExitCode) {
    assertThat(exitCode).as("exit code after:%n%s%s", out, err).isEqualTo(expectedExitCode);
    return this;
  }

  public Run succeeded() {
    return expect(ExitCode.DONE);
  }

  /** What {@code export} printed. */
  public List<Event> events() {
    byte[] csv = out.getBytes(StandardCharsets.UTF_8);
    List<Event> events = new ArrayList<>();
    try (var rows = new EventFileReader(new ByteArrayInputStream(csv), "out", Notation.DEFAULT)) {
      rows.transferTo(events::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }

  public JsonNode json() {
    try {
      return new ObjectMapper().readTree(out);
    } catch (JsonProcessingException e) {
      throw new AssertionError("not JSON: " + out + err, e);
    }
  }
}
