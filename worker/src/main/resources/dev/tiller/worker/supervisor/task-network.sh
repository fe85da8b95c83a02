# Creates a task's network, in a mount namespace with a /run and a /tmp of its own. Once the network is
# ready, the script prints an empty line from inside it, and ends when pasta does.
#
# Arguments: IP_PROGRAM NFT_PROGRAM PASTA_PROGRAM PASTA_OPTION...
#
# pasta forwards what comes from a loopback address of the worker through a socket on the loopback of
# its namespace, where a program would trust it as local. So pasta gets the namespace "relay", which
# translates that traffic to come from 169.254.77.3, and only its tap device moves to the task's.
set -e
ip=$1 nft=$2
shift 2
# The AppArmor profile of pasta lets it open a namespace only here, and write only in /tmp.
namespaces=/run/user/0/netns
mkdir -p $namespaces
for name in relay task; do
  : >$namespaces/$name
  unshare --net=$namespaces/$name /bin/sh -c 'echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start'
done
run_in() {
  name=$1
  shift
  nsenter --net="$namespaces/$name" "$@"
}

run_in relay "$ip" -batch - <<END
link add task mtu 65520 type veth peer name relay mtu 65520 netns $namespaces/task
address add 169.254.77.3 peer 169.254.77.2 dev task
link set task up
END
run_in relay /bin/sh -c 'echo 1 >/proc/sys/net/ipv4/conf/task/route_localnet'
run_in relay "$nft" --file - <<END
add table ip relay
add chain ip relay output { type nat hook output priority -100; }
add rule ip relay output ip daddr 127.0.0.0/8 dnat to 169.254.77.2
add chain ip relay postrouting { type nat hook postrouting priority 100; }
add rule ip relay postrouting snat to 169.254.77.3
END

# pasta detaches when it is ready. With the worker's own address, as by default, the task could not
# reach the worker's ports.
"$@" --config-net --ns-ifname=eth0 --address=169.254.77.2 --netmask=24 --gateway=169.254.77.1 \
  --pid /tmp/pid --netns $namespaces/relay >/tmp/log 2>&1 || {
  grep -v syslog /tmp/log >&2
  exit 1
}
run_in relay "$ip" link set eth0 netns $namespaces/task
run_in task "$ip" -batch - <<END
link set lo up
address add 169.254.77.2/24 dev eth0
link set eth0 up
route add default via 169.254.77.1
address add 169.254.77.2 peer 169.254.77.3 dev relay
link set relay up
END
exec nsenter --net=$namespaces/task /bin/sh -c 'echo; exec tail --pid="$(cat /tmp/pid)" -f /dev/null'
