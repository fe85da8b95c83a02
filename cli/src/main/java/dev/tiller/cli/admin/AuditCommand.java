package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.model.AuditEntry;
import dev.tiller.client.model.AuditPage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tiller audit}. */
@Command(name = "audit", description = "List who changed what, newest first.")
public final class AuditCommand implements Runnable {
  private static final int DEFAULT_LIMIT = 1000;

  @Option(names = "--job", paramLabel = "JOB", description = "Only changes of this job.")
  @Nullable String job;

  @Option(
      names = "--token",
      paramLabel = "NAME",
      description = "Only changes by the token with this name.")
  @Nullable String tokenName;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "An age such as 48h, or a time such as 2030-01-31T12:00:00Z.")
  @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Only changes before this age or time.")
  @Nullable Instant until;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most changes to print. Default: 1000, or all with --json.")
  @Nullable Integer limit;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    int maxCount = limit != null ? limit : output.isJson() ? Integer.MAX_VALUE : DEFAULT_LIMIT;
    if (maxCount < 1) {
      throw new CommandException("--limit=%d must be positive".formatted(maxCount));
    }
    List<AuditEntry> entries = new ArrayList<>();
    String pageToken = null;
    do {
      int pageSize = Math.min(maxCount - entries.size(), Api.MAX_BUFFERED_PAGE_SIZE);
      AuditPage page =
          client.execute(
              Api.listAuditEntries(job, tokenName, since, until).withPage(pageSize, pageToken));
      entries.addAll(page.items());
      pageToken = page.nextPageToken();
    } while (pageToken != null && entries.size() < maxCount);
    output.printRows(
        entries,
        new Table<AuditEntry>()
            .addColumn("Time", AuditEntry::time)
            .addColumn("Token", AuditEntry::token)
            .addColumn("Action", AuditEntry::action)
            .addColumn("Namespace", AuditEntry::namespace)
            .addColumn("Subject", AuditEntry::subject)
            .addColumn("Version", AuditEntry::version)
            .addColumn("Detail", AuditEntry::detail));
    if (pageToken != null && limit == null) {
      Output.printProgress(
          "These are the newest %d changes. Add a filter, or --limit.".formatted(maxCount));
    }
  }

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return text.contains("T")
          ? Instant.parse(text)
          : Instant.now().minus(Formats.parseDuration(text));
    }
  }
}
