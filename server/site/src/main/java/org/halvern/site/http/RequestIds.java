package org.halvern.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.http.HttpServer;
import org.halvern.site.write.RequestId;

/** Tells which request a write or a load is a copy of. */
final class RequestIds {
  /** A load's body, which is to be read only through this stream. */
  record Upload(InputStream body, RequestId id) {}

  private RequestIds() {}

  static boolean hasKey(Context request) {
    return !keyOf(request).isEmpty();
  }

  /** Neither the order of the events nor the layout of the JSON makes it another request. */
  static RequestId ofWrite(Context request, WriteRequest write) {
    if (hasKey(request)) {
      return ofKey(request);
    }
    Hasher content = Hashing.sha256().newHasher();
    content.putLong(write.asSent().sum()).putBoolean(write.ownIds());
    write.correction().ifPresent(scope -> content.putString(scope.id() + scope.sites(), UTF_8));
    long number = numberOf(content.hash());
    return () -> number;
  }

  static Upload ofLoad(Context request, InputStream arriving) {
    InputStream body = new UnbrokenBody(arriving);
    if (hasKey(request)) {
      return new Upload(body, ofKey(request));
    }
    var hashed = new HashingInputStream(Hashing.sha256(), body);
    Supplier<Long> number =
        Suppliers.memoize(
            () -> {
              try {
                ByteStreams.exhaust(hashed);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              String target = request.path() + new TreeMap<>(request.queryParamMap());
              return numberOf(Hashing.sha256().hashString(target + hashed.hash(), UTF_8));
            });
    return new Upload(hashed, number::get);
  }

  /** A sender that has no key must learn that mending the conflict is not enough. */
  static Refusal advising(Context request, Refusal refusal) {
    String message = String.valueOf(refusal.getMessage());
    return refusal.code() != ErrorCode.CONFLICT
            || hasKey(request)
            || message.contains(HttpServer.KEY_HEADER)
        ? refusal
        : new Refusal(
            ErrorCode.CONFLICT,
            "%s (the same request stays refused for a day, unless it has a new %s)"
                .formatted(message, HttpServer.KEY_HEADER));
  }

  private static RequestId ofKey(Context request) {
    long number = numberOf(Hashing.sha256().hashString("key " + keyOf(request), UTF_8));
    return () -> number;
  }

  private static String keyOf(Context request) {
    return Strings.nullToEmpty(request.header(HttpServer.KEY_HEADER));
  }

  private static long numberOf(HashCode hash) {
    return hash.asLong() | 1;
  }
}
