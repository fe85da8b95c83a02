# An HTTP service. A new version goes to one canary first, and is reverted if it stays unhealthy.
name: route-planner
count: 3
priority: 80
command: [perl, server.pl, "${TILLER_PORT_HTTP}"]
env: {ALGORITHM: $(var.algorithm)}
resources: {cpu: 100m, memory: 64MiB, ports: [http]}
spread: meta.rack
max_unavailable: 1
health_check: {type: http, port: http, path: /health, interval: 500ms}
update: {max_parallel: 1, canary: 1, auto_revert: true, min_healthy: 500ms, progress_deadline: 15s}
files:
  - path: server.pl
    content: |
      use strict;
      use IO::Socket::INET;

      my %routes = (shortest => 'depot,harbour,market', fastest => 'depot,ring-road,market');
      my $route = $routes{$ENV{ALGORITHM}} or die "unknown ALGORITHM=$ENV{ALGORITHM}\n";
      my $listener = IO::Socket::INET->new(LocalAddr => $ENV{TILLER_WORKER_ADDRESS}, LocalPort => $ARGV[0], Listen => 16, ReuseAddr => 1)
        or die "cannot listen on port $ARGV[0]: $!\n";
      $| = 1;
      $SIG{PIPE} = 'IGNORE';
      print "slot $ENV{TILLER_SLOT} listens on port $ARGV[0]\n";

      while (my $client = $listener->accept) {
        my $request_line = <$client> // next;
        while (my $header = <$client>) { last if $header !~ /\S/ }
        my $body = $request_line =~ m{^GET /health } ? "ok\n" : "$route\n";
        print $client "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: ", length $body, "\r\n\r\n$body";
      }
