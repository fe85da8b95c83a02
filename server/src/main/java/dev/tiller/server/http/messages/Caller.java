package dev.tiller.server.http.messages;

import dev.tiller.core.model.Token;

/** The token of a request, and the secret that the request presented for it. */
public record Caller(Token token, String secret) {
  public static final Caller ANONYMOUS = new Caller(Token.getDefaultInstance(), "");

  @Override
  public String toString() {
    return "Caller[token=%s]".formatted(token.getName());
  }
}
