package dev.tiller.server.log.storage;

import java.io.IOException;

/** A read has failed, because of a bad sector or a transient error. The file may be intact. */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  public UnreadableFileException(String fileName, IOException cause) {
    super("cannot read %s: %s".formatted(fileName, cause.getMessage()), cause);
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }
}
