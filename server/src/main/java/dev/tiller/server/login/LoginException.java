package dev.tiller.server.login;

/** A login that is refused, with a message for its user. */
public final class LoginException extends Exception {
  private static final long serialVersionUID = 1;

  LoginException(String message) {
    super(message);
  }

  LoginException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
