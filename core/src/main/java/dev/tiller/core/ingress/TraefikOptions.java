package dev.tiller.core.ingress;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The options that tags may set, and their types. Traefik discards a whole configuration that has
 * one unknown option or mistyped value. Options that make the proxy read a file, call an address or
 * run a plugin are absent: its operator defines such middlewares, and a job names them as
 * NAME@file.
 */
public final class TraefikOptions {
  /** Each has the pattern of a valid value. */
  public enum Type {
    TEXT(".*", "text"),
    LIST(" *[^, ][^,]*+(, *[^, ][^,]*+)*+", "a comma-separated list"),
    BOOLEAN("(?i)true|false", "true or false"),
    /** An object that may be empty. */
    SECTION("(?i)true|false", "true or false"),
    INTEGER("\\d{1,9}", "an integer from 0 to 999999999"),
    DURATION("\\d{1,6}|(\\d{1,6}(ms|s|m|h)){1,2}", "a duration such as 10s");

    private final Pattern pattern;
    private final String expectation;

    Type(String pattern, String expectation) {
      this.pattern = Pattern.compile(pattern);
      this.expectation = expectation;
    }

    Object parseValue(String text) {
      if (!pattern.matcher(text).matches()) {
        throw new IllegalArgumentException("expected " + expectation);
      }
      return switch (this) {
        case TEXT, DURATION -> text;
        case LIST -> Splitter.on(',').trimResults().splitToList(text);
        case BOOLEAN, SECTION -> Boolean.valueOf(text);
        case INTEGER -> Integer.valueOf(text);
      };
    }
  }

  private static final Pattern HEADER_NAME =
      Pattern.compile("(?<=(customrequest|customresponse|healthcheck\\.)headers\\.)[a-z0-9_-]+$");
  private static final Pattern DOMAIN_INDEX = Pattern.compile("(?<=^tls\\.domains)\\[\\d\\]");
  private static final Map<String, Type> TYPES = new HashMap<>();

  static {
    addOptions("routers", Type.TEXT, "rule service tls.certresolver tls.options");
    addOptions("routers", Type.TEXT, "tls.domains[0].main");
    addOptions("routers", Type.LIST, "entrypoints middlewares tls.domains[0].sans");
    addOptions("routers", Type.INTEGER, "priority");
    addOptions("routers", Type.SECTION, "tls");
    addOptions("routers.observability", Type.BOOLEAN, "accesslogs metrics tracing");

    String balancer = "services.loadbalancer";
    addOptions(balancer, Type.TEXT, "server.port server.scheme serverstransport");
    addOptions(balancer, Type.BOOLEAN, "passhostheader");
    addOptions(balancer, Type.DURATION, "responseforwarding.flushinterval");
    addOptions(balancer, Type.SECTION, "sticky sticky.cookie");
    addOptions(balancer + ".sticky.cookie", Type.TEXT, "name samesite");
    addOptions(balancer + ".sticky.cookie", Type.BOOLEAN, "secure httponly");
    addOptions(balancer + ".sticky.cookie", Type.INTEGER, "maxage");
    addOptions(balancer + ".healthcheck", Type.TEXT, "path method hostname scheme headers.name");
    addOptions(balancer + ".healthcheck", Type.DURATION, "interval timeout");
    addOptions(balancer + ".healthcheck", Type.INTEGER, "status");

    addOptions(
        "middlewares",
        Type.TEXT,
        """
        addprefix.prefix basicauth.realm basicauth.headerfield buffering.retryexpression
        circuitbreaker.expression redirectregex.regex redirectregex.replacement redirectscheme.scheme
        redirectscheme.port replacepath.path replacepathregex.regex replacepathregex.replacement
        """);
    addOptions(
        "middlewares",
        Type.LIST,
        """
        basicauth.users chain.middlewares compress.excludedcontenttypes ipallowlist.sourcerange
        ipwhitelist.sourcerange stripprefix.prefixes stripprefixregex.regex
        """);
    addOptions(
        "middlewares",
        Type.BOOLEAN,
        "basicauth.removeheader redirectregex.permanent redirectscheme.permanent"
            + " stripprefix.forceslash");
    addOptions(
        "middlewares",
        Type.INTEGER,
        """
        buffering.maxrequestbodybytes buffering.memrequestbodybytes buffering.maxresponsebodybytes
        buffering.memresponsebodybytes compress.minresponsebodybytes inflightreq.amount
        ipallowlist.ipstrategy.depth ratelimit.average ratelimit.burst retry.attempts
        """);
    addOptions("middlewares", Type.DURATION, "ratelimit.period retry.initialinterval");
    addOptions("middlewares", Type.SECTION, "compress");

    String headers = "middlewares.headers";
    addOptions(
        headers,
        Type.TEXT,
        """
        customrequestheaders.name customresponseheaders.name contentsecuritypolicy
        customframeoptionsvalue permissionspolicy referrerpolicy
        """);
    addOptions(
        headers,
        Type.LIST,
        """
        accesscontrolallowheaders accesscontrolallowmethods accesscontrolalloworiginlist
        accesscontrolexposeheaders allowedhosts hostsproxyheaders
        """);
    addOptions(
        headers,
        Type.BOOLEAN,
        """
        accesscontrolallowcredentials addvaryheader browserxssfilter contenttypenosniff forcestsheader
        framedeny stsincludesubdomains stspreload
        """);
    addOptions(headers, Type.INTEGER, "accesscontrolmaxage stsseconds");
  }

  private TraefikOptions() {}

  /** Returns the types by keys such as "routers.tls", which omit the router's name. */
  public static Map<String, Type> getTypes() {
    return Map.copyOf(TYPES);
  }

  /** {@code kind} is routers, services or middlewares. Both arguments are in lower case. */
  static @Nullable Type findType(String kind, String option) {
    String normalized = HEADER_NAME.matcher(option).replaceFirst("name");
    return TYPES.get(kind + "." + DOMAIN_INDEX.matcher(normalized).replaceFirst("[0]"));
  }

  private static void addOptions(String prefix, Type type, String names) {
    List.of(names.strip().split("\\s+")).forEach(name -> TYPES.put(prefix + "." + name, type));
  }
}
