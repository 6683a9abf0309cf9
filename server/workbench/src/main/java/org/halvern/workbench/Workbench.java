package org.halvern.workbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;

/** Serves the page, its modules and its libraries, all from the class path. */
public final class Workbench {
  /** The nonce admits the import map and the editor's styles. No text can become markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self' 'nonce-NONCE'; style-src 'self' 'nonce-NONCE';"
          + " img-src 'self' data:; connect-src 'self' GATEWAYS; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

  private static final String SCRIPT = "text/javascript; charset=utf-8";
  private static final Map<String, String> TYPES =
      Map.of("js", SCRIPT, "css", "text/css; charset=utf-8", "svg", "image/svg+xml");

  private final SecureRandom random = new SecureRandom();
  private final Supplier<Map<String, String>> libraries = Suppliers.memoize(Workbench::libraries);

  private final List<String> keywords;
  private final List<String> phrases;

  /** Takes the language's words, which the editor colours and completes. */
  public Workbench(List<String> keywords, List<String> phrases) {
    this.keywords = keywords;
    this.phrases = phrases;
  }

  public void addTo(NodeContext node) {
    HttpServer http = node.http();
    GatewayOrigins gateways = new GatewayOrigins(node);
    http.allowPagesOf(origin -> gateways.origins().contains(origin));
    http.openRoute(
        HandlerType.GET,
        "/",
        request -> page(request, String.join(" ", gateways.offeredTo(request))));
    http.openRoute(HandlerType.GET, "/workbench/{file}", this::file);
    http.openRoute(HandlerType.GET, "/_static/<path>", this::library);
    http.openRoute(
        HandlerType.GET,
        "/openapi.yaml",
        request -> send(request, "application/yaml", read("openapi.yaml")));
  }

  private void page(Context request, String gateways) throws IOException {
    byte[] secret = new byte[16];
    random.nextBytes(secret);
    String nonce = HexFormat.of().formatHex(secret);
    String importMap = Json.MAPPER.writeValueAsString(Map.of("imports", libraries.get()));
    String html = new String(read("index.html"), UTF_8).replace("GATEWAYS", gateways);
    request
        .header(
            "Content-Security-Policy", POLICY.replace("NONCE", nonce).replace("GATEWAYS", gateways))
        .header("Referrer-Policy", "no-referrer")
        .header("Cache-Control", "no-store")
        .contentType("text/html; charset=utf-8")
        .result(html.replace("NONCE", nonce).replace("IMPORT_MAP", importMap).getBytes(UTF_8));
  }

  private void file(Context request) throws IOException {
    String name = request.pathParam("file");
    String type = TYPES.get(name.replaceFirst("^[a-z-]+\\.", ""));
    if (type == null) {
      throw notFound();
    }
    send(request, type, name.equals("keywords.js") ? keywordsModule() : read(name));
  }

  private byte[] keywordsModule() throws IOException {
    return "export const KEYWORDS = %s;\nexport const PHRASES = %s;\n"
        .formatted(
            Json.MAPPER.writeValueAsString(keywords), Json.MAPPER.writeValueAsString(phrases))
        .getBytes(UTF_8);
  }

  private void library(Context request) throws IOException {
    if (!libraries.get().containsValue(request.path())) {
      throw notFound();
    }
    send(request, SCRIPT, read("/META-INF/resources" + request.path()));
  }

  /** Browsers ask again each time, so an upgraded gateway never meets an old module. */
  private static void send(Context request, String type, byte[] body) {
    String tag = "\"" + Hashing.farmHashFingerprint64().hashBytes(body) + "\"";
    request.header("Cache-Control", "no-cache").header("ETag", tag);
    if (tag.equals(request.header("If-None-Match"))) {
      request.status(304);
    } else {
      request.contentType(type).result(body);
    }
  }

  private static byte[] read(String resource) throws IOException {
    try (InputStream content = Workbench.class.getResourceAsStream(resource)) {
      if (content == null) {
        throw notFound();
      }
      return content.readAllBytes();
    }
  }

  /** The path of each npm package's main module, as its jar declares it. */
  private static Map<String, String> libraries() {
    Map<String, String> paths = new TreeMap<>();
    try {
      ClassLoader jars = Workbench.class.getClassLoader();
      for (URL map : Collections.list(jars.getResources("META-INF/importmap.json"))) {
        try (InputStream json = map.openStream()) {
          Json.MAPPER
              .readTree(json)
              .path("imports")
              .forEachEntry((name, path) -> paths.put(name, path.asText()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    paths.values().removeIf(path -> !path.endsWith(".js"));
    return paths;
  }

  private static Refusal notFound() {
    return new Refusal(Refusal.Kind.NOT_FOUND, "the workbench has no such file");
  }
}
