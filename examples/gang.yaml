# Four tasks that must run together. Slot 0 adds up a number from each of the others.
name: allreduce
type: batch
count: 4
gang: true
resources: {cpu: 100m, memory: 32MiB, ports: [reduce]}
command: [perl, reduce.pl]
files:
  - path: reduce.pl
    content: |
      use IO::Socket::IP;
      my $slot = $ENV{TILLER_SLOT};
      my @peers = split /,/, $ENV{TILLER_PEERS_REDUCE};
      print "slot $slot of @peers\n";
      if ($slot == 0) {
        my $server = IO::Socket::IP->new(LocalPort => $ENV{TILLER_PORT_REDUCE}, Listen => scalar @peers, ReuseAddr => 1)
          or die "cannot listen: $@";
        my $sum = 0;
        $sum += $server->accept->getline for 1 .. $#peers;
        print "sum $sum\n";
      } else {
        # The tasks are placed together, but slot 0 may not be listening yet.
        my $connection;
        select undef, undef, undef, 0.1 until $connection = IO::Socket::IP->new($peers[0]);
        print $connection $slot * $slot, "\n";
      }
