# A team's service, which either proxy of the namespace "ops" serves. See docs/ingress.md.
name: web
count: 2
command: [perl, server.pl, "${TILLER_PORT_HTTP}"]
env: {VERSION: v1}
resources: {ports: [http]}
health_check: {type: http, interval: 1s}
update: {max_surge: 1}
export:
  to: [ops]
  routes: [maps.example.com]
tags: [traefik.enable=true]
files:
  - path: server.pl
    content: |
      use IO::Socket::INET;
      $SIG{PIPE} = 'IGNORE';
      my $listener = IO::Socket::INET->new(
        LocalAddr => $ENV{TILLER_WORKER_ADDRESS}, LocalPort => $ARGV[0], Listen => 64, ReuseAddr => 1) or die;
      $SIG{CHLD} = 'IGNORE';
      my $body = "$ENV{TILLER_NAMESPACE} $ENV{VERSION}\n";
      while (my $client = $listener->accept) {
        next if fork;
        close $listener;
        while (my $line = <$client>) { last if $line !~ /\S/ }
        print $client "HTTP/1.1 200 OK\r\nContent-Length: ", length $body, "\r\nConnection: close\r\n\r\n$body";
        exit;
      }
