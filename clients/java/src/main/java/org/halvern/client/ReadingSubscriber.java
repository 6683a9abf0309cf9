package org.halvern.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;

/** Reads a body as a stream on another thread. The JDK's own mapping must not block. */
final class ReadingSubscriber<T> implements HttpResponse.BodySubscriber<T> {
  interface Reader<T> {
    T read(InputStream body) throws IOException;
  }

  private final BodyStream stream;
  private final CompletionStage<T> result;

  ReadingSubscriber(BodyStream stream, Reader<T> reader, Executor executor) {
    this.stream = stream;
    result =
        stream
            .getBody()
            .thenApplyAsync(
                body -> {
                  try {
                    return reader.read(body);
                  } catch (IOException e) {
                    throw new CompletionException(e);
                  }
                },
                executor);
  }

  @Override
  public CompletionStage<T> getBody() {
    return result;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    stream.onSubscribe(subscription);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    stream.onNext(buffers);
  }

  @Override
  public void onError(Throwable failure) {
    stream.onError(failure);
  }

  @Override
  public void onComplete() {
    stream.onComplete();
  }
}
