package org.halvern.client;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.node.Deadline;
import org.halvern.node.http.HttpServer;

/**
 * Tells a request that takes long from one whose connection has gone silent, as when a firewall
 * forgets it. It is lost once the node has twice said that it is not working on it, with no byte of
 * a reply in between.
 */
final class LostRequestWatch {
  private final HttpClient http;
  private final HttpRequest request;
  private final Duration pause;
  private final AtomicInteger denials = new AtomicInteger();
  private volatile Deadline nextQuestion;
  private volatile boolean hasBegun;

  LostRequestWatch(HttpClient http, HttpRequest request, Duration pause) {
    this.http = http;
    this.request = request;
    this.pause = pause;
    nextQuestion = Deadline.after(pause);
  }

  /** To be called again and again while the request waits. */
  boolean isLost() {
    if (nextQuestion.passed()) {
      nextQuestion = Deadline.after(pause);
      request.headers().firstValue(HttpServer.KEY_HEADER).ifPresent(this::askAbout);
    }
    return denials.get() >= 2;
  }

  private void askAbout(String key) {
    HttpRequest question =
        HttpRequest.newBuilder(request.uri().resolve("/health"))
            .header(HttpServer.KEY_HEADER, key)
            .timeout(pause)
            .build();
    var _ =
        http.sendAsync(question, HttpResponse.BodyHandlers.discarding())
            .thenAccept(
                reply -> {
                  boolean denied =
                      reply.headers().allValues(HttpServer.WORKING_HEADER).contains("false");
                  denials.updateAndGet(before -> denied ? before + 1 : 0);
                });
  }

  /** The same handler, with every piece of the reply taken as a sign of life. */
  <T> HttpResponse.BodyHandler<T> noting(HttpResponse.BodyHandler<T> handler) {
    return head -> {
      hasBegun = true;
      return new Noting<>(handler.apply(head));
    };
  }

  /** Whether the head of the reply has come. */
  boolean hasBegun() {
    return hasBegun;
  }

  private final class Noting<T> implements HttpResponse.BodySubscriber<T> {
    private final HttpResponse.BodySubscriber<T> body;

    Noting(HttpResponse.BodySubscriber<T> body) {
      this.body = body;
    }

    @Override
    public void onNext(List<ByteBuffer> piece) {
      nextQuestion = Deadline.after(pause);
      denials.set(0);
      body.onNext(piece);
    }

    @Override
    public CompletionStage<T> getBody() {
      return body.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      body.onSubscribe(subscription);
    }

    @Override
    public void onError(Throwable failure) {
      body.onError(failure);
    }

    @Override
    public void onComplete() {
      body.onComplete();
    }
  }
}
