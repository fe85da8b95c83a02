#!/bin/bash
# Runs inside the machine of bin/check-systemd. It installs Tiller as docs/operations.md describes.
set -Eeuo pipefail
trap 'echo "FAILED at line $LINENO"; journalctl --no-pager -n 40 -u "tiller-*"; list_denials' ERR

list_denials() { journalctl --no-pager --output=cat --grep 'apparmor="DENIED"' || true; }

wait_until() {
  local deadline=$((SECONDS + 400))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline))
    sleep 1
  done
}

# Under emulation the server can stall, and answers 503 or 504 meanwhile. curl's --retry would also hide a 500.
call_api() {
  local attempt response
  for ((attempt = 0; attempt <= 10; attempt++)); do
    response=$(curl --silent --write-out '\n%{http_code}' -H "Authorization: Bearer $(</root/prod/admin-token)" \
      -H 'Content-Type: application/json' "http://127.0.0.1:7400/v1/$1" "${@:2}") || return
    [[ ${response##*$'\n'} == 50[34] ]] || break
    sleep $((attempt * 5 + 1))
  done
  echo "${response%$'\n'*}"
  [[ ${response##*$'\n'} == 2?? ]]
}

run_cli() { (source /root/prod/env && /opt/tiller/bin/tiller "$@" --request-timeout 5m); }

matches_response() { call_api "$1" | jq --exit-status "$2"; }

# Arguments: NAME SCRIPT FIELDS. Emulation is slow, so the lease is the longest.
submit_job() {
  call_api "jobs/$1" -X PUT --output /dev/null --data "$(jq -n --arg script "$2" \
    "{command: [\"sh\", \"-c\", \$script], lease: \"5m\", restart: {attempts: 1}} + $3")"
}

# Arguments: NAME SCRIPT FIELDS CONDITION, which the ended task must satisfy.
check_batch_job() {
  submit_job "$1" "$2" "$3 + {type: \"batch\"}"
  wait_until matches_response "jobs/$1/tasks" '.items[0].stop_reason'
  call_api "jobs/$1/tasks" | jq --compact-output '.items[0] | {stop_reason, exit_code, detail}'
  cat /var/lib/tiller-worker/tasks/logs/"$1".*/stdout.0 2>/dev/null || true
  matches_response "jobs/$1/tasks" ".items[0] | $4" >/dev/null
  echo "ok: $1"
}

find_task_pid() { pgrep --exact --full "sleep $1"; }

read_limits() {
  local cgroup
  cgroup=/sys/fs/cgroup$(cut -d: -f3 "/proc/$1/cgroup")
  cat "$cgroup"/{cpu.max,memory.max,pids.max} | paste -sd,
}

count_agent_starts() { journalctl "_UID=$1" --output=cat | grep -c 'worker started'; }
has_agent_starts() { (($(count_agent_starts "$1") >= $2)); }

# Arguments: WORKER USER_ID SYSTEMCTL_OPTION...
check_restarts() {
  local marker=$((100000 + $2)) pid start_count
  local placement="{constraints: [{attribute: \"name\", value: \"$1\"}]}"
  wait_until matches_response "workers/$1" '.summary.status == "ready"'
  submit_job "service-$1" "exec sleep $marker" "$placement + {resources: {cpu: \"500m\"}}"
  wait_until find_task_pid $marker
  pid=$(find_task_pid $marker)
  for _ in 1 2; do
    start_count=$(count_agent_starts "$2")
    systemctl "${@:3}" daemon-reload
    systemctl "${@:3}" restart tiller-worker
    [[ $(systemctl "${@:3}" is-active tiller-worker) == active ]]
    wait_until has_agent_starts "$2" $((start_count + 1))
    [[ $(systemctl "${@:3}" show -P NRestarts tiller-worker) == 0 ]]
    [[ $(find_task_pid $marker) == "$pid" ]]
    [[ $(read_limits "$pid") == '50000 100000,268435456,4096' ]]
    rm -f /etc/tiller/join-token
  done
  echo "ok: restarts of $1 keep its task and the task's limits"
  check_batch_job "memory-limit-$1" 'head -c 200M /dev/zero | tail' \
    "$placement + {resources: {cpu: \"1\", memory: \"32MiB\"}}" '.stop_reason == "out_of_memory"'
}

# Arguments: WORKER
check_containers() {
  local image port
  image=127.0.0.1:5001/test/tools@$(</srv/registry/tools.digest)
  local fields="{image: \"$image\", constraints: [{attribute: \"name\", value: \"$1\"}]}"
  check_batch_job "container-memory-limit-$1" 'dd if=/dev/zero of=/dev/null bs=200M count=1' \
    "$fields + {resources: {cpu: \"2\", memory: \"64MiB\"}}" '.stop_reason == "out_of_memory"'
  check_batch_job "container-cgroup-$1" \
    'cd /sys/fs/cgroup; cat memory.max /proc/self/cgroup
      grep -qx 67108864 memory.max && grep -qx 0::/ /proc/self/cgroup && ! echo max >memory.max' \
    "$fields + {resources: {cpu: \"2\", memory: \"64MiB\"}}" '.stop_reason == "completed"'
  submit_job "container-$1" 'exec httpd -f -p 80 -h /etc' "$fields + {
    resources: {cpu: \"2\", ports: [{name: \"http\", to: 80}]},
    health_check: {type: \"command\", command: [\"true\"], timeout: \"1m\", interval: \"1m\"}}"
  wait_until matches_response "jobs/container-$1/tasks" '.items[0] | .healthy or .stop_reason'
  call_api "jobs/container-$1/tasks" | jq --compact-output '.items[0] | {state, detail}'
  port=$(call_api "jobs/container-$1/tasks" | jq '.items[0].ports.http')
  [[ $(curl --silent "127.0.0.1:$port/image") == tools ]]
  [[ $(ss -Hltn sport = ":$port") == *" 127.0.0.1:$port "* ]]
  echo "ok: a container on $1 answers on its forwarded port, at the worker's address only"
}

# Arguments: JOB WORKER FIELDS. The task exceeds both reservations, and then spins at its CPU limit.
check_usage() {
  local id
  submit_job "$1" 'dd if=/dev/zero of=/dev/null bs=100M count=1; while :; do :; done' "$3 + {stop_signal: \"SIGKILL\",
    resources: {cpu: \"50m\", cpu_limit: \"200m\", memory: \"32MiB\", memory_limit: \"256MiB\"}}"
  wait_until matches_response "usage?job=$1" '.items[0].usage
    | .cpu_limit_millis == 200 and .cpu_millis > 100 and .cpu_millis < 300 and .throttled_fraction > 0.5
      and .memory_limit_bytes == 268435456 and .peak_memory_bytes > 104857600 and .memory_bytes < 33554432'
  id=$(call_api "jobs/$1/tasks" | jq '.items[0].id')
  run_cli task top "$1" | grep -E "^$id .* 200m .* 256MiB$"
  call_api "workers/$2/metrics" | grep "^tiller_task_cpu_throttled_periods_total{.*task_id=\"$id\".*} [1-9]"
  call_api "jobs/$1" -X DELETE --output /dev/null
  wait_until matches_response "tasks/$id" .stop_reason
  matches_response "tasks/$id/usage" '.usage.peak_memory_bytes > 104857600' >/dev/null
  check_batch_job "$1-killed" 'dd if=/dev/zero of=/dev/null bs=200M count=1' \
    "$3 + {resources: {cpu: \"2\", memory: \"32MiB\", memory_limit: \"64MiB\"}}" '.stop_reason == "out_of_memory"'
  id=$(call_api "jobs/$1-killed/tasks" | jq '.items[0].id')
  matches_response "tasks/$id/usage" '.usage.out_of_memory_kill_count > 0' >/dev/null
  echo "ok: $1 bursts to its limits, and reports its usage"
}

# Arguments: JOB_PREFIX FIELDS
check_devices() {
  check_batch_job "$1-own" 'head -c 1 "$TILLER_DEVICE_TEST" >/dev/null' \
    "$2 + {resources: {cpu: \"2\", devices: {test: 1}}}" '.stop_reason == "completed"'
  check_batch_job "$1-other" '! head -c 1 /dev/test-device' \
    "$2 + {resources: {cpu: \"2\"}}" '.stop_reason == "completed"'
}

# Arguments: WORKER
check_resources() {
  local placement="{constraints: [{attribute: \"name\", value: \"$1\"}]}"
  local container="$placement + {image: \"127.0.0.1:5001/test/tools@$(</srv/registry/tools.digest)\"}"
  check_usage "usage-$1" "$1" "$placement"
  check_usage "container-usage-$1" "$1" "$container"
  check_devices "device-$1" "$placement"
  check_devices "container-device-$1" "$container"
}

check_backup_timer() {
  local token
  token=$(call_api tokens --data '{"name": "backups", "role": "read", "permissions": ["backup"]}' | jq --raw-output .secret)
  install -m 644 /root/prod/ca.pem /etc/tiller
  printf '%s\n' TILLER_ADDR=http://127.0.0.1:7400 TILLER_CA_FILE=/etc/tiller/ca.pem "TILLER_TOKEN=$token" |
    install -m 600 /dev/stdin /etc/tiller/backup.env
  cp /opt/tiller/systemd/tiller-backup.* /etc/systemd/system/
  # The timer is persistent, so an old time of its last run makes it fire at once.
  mkdir -p /var/lib/systemd/timers
  touch --date '2 hours ago' /var/lib/systemd/timers/stamp-tiller-backup.timer
  systemctl enable --now --quiet tiller-backup.timer
  wait_until journalctl --unit tiller-backup.service --grep '^Finished'
  [[ $(stat --format '%U %a' /var/lib/tiller-backups /var/lib/tiller-backups/* | uniq | paste -sd,) == 'tiller 700,tiller 600' ]]
  /opt/tiller/bin/tiller cluster restore --backup "$(ls /var/lib/tiller-backups/* | tail -1)" --dir /root/restored 127.0.0.1 >/dev/null
  echo "ok: the timer writes a private backup, which restores"
}

systemctl start multi-user.target
systemctl --version | head -1
[[ $(stat --file-system --format=%T /sys/fs/cgroup) == cgroup2fs ]]
grep -E '^pas(st|ta) \(enforce\)$' /sys/kernel/security/apparmor/profiles
ip address add 10.0.2.15/24 dev eth0 && ip link set eth0 up && ip route add default via 10.0.2.2
mknod --mode 666 /dev/test-device c 1 5
mkdir -p /srv/registry
sleep infinity | /root/test-registry.sh /srv/registry 5001 tools &

/opt/tiller/bin/tiller cluster init --dir /root/prod 127.0.0.1 >/dev/null
useradd --system --home-dir /var/lib/tiller tiller
mkdir -p /var/lib/tiller && mv /root/prod/server-1 /var/lib/tiller/server
chown -R tiller: /var/lib/tiller
install -D -m 600 /root/prod/join-token /etc/tiller/join-token
printf '%s\n' TILLER_SERVERS=127.0.0.1 'TILLER_WORKER_OPTIONS=--name root --device test=/dev/test-device' \
  REGISTRY_AUTH_FILE=/srv/registry/auth.json >/etc/tiller/worker.env
cp /opt/tiller/systemd/*.service /etc/systemd/system/
systemctl enable --now --quiet tiller-server tiller-worker
wait_until call_api jobs
echo "ok: the server starts with /tmp mounted noexec"

check_restarts root 0
check_containers root
check_resources root
check_backup_timer
# The unit of the times is 10 ms, so 40 is expected and 400 is unlimited. On an overloaded
# host, the time for which a virtual processor waits counts too.
check_batch_job cpu-limit \
  'timeout 4 sh -c "while :; do :; done"; times=$(cut -d" " -f16 /proc/$$/stat)
    echo "CPU time: $times"; [ "$times" -lt 80 ]' \
  '{resources: {cpu: "100m"}}' '.stop_reason == "completed"'
check_batch_job process-limit 'for count in $(seq 20); do sleep 1000 & done' \
  '{resources: {cpu: "1", processes: 10}}' '.detail == "reached its limit of 10 processes"'

pid=$(find_task_pid 100000)
systemctl restart tiller-server
wait_until matches_response jobs/service-root/tasks '.items[0].state == "running"'
[[ $(find_task_pid 100000) == "$pid" ]]
echo "ok: a restart of the server keeps the task"

start_count=$(count_agent_starts 0)
systemctl stop 'tiller-tasks-*.scope'
[[ ! -e /proc/$pid ]]
wait_until has_agent_starts 0 $((start_count + 1))
check_batch_job new-supervisor true '{}' '.stop_reason == "completed"'

useradd --create-home --uid 1000 ordinary
install -o ordinary -m 600 /root/prod/join-token /home/ordinary/key
install -D -o ordinary -m 600 /root/prod/join-token /opt/app/key
chown ordinary /opt/tiller/bin/tiller
mkdir -p /etc/systemd/user
cat >/etc/systemd/user/tiller-worker.service <<END
[Service]
Environment=REGISTRY_AUTH_FILE=/srv/registry/auth.json
ExecStart=/opt/tiller/bin/tiller worker --servers 127.0.0.1 --name ordinary --ports 30000-30999 \
  --device test=/dev/test-device --data-dir %h/worker --join-token-file /etc/tiller/join-token
END
install -m 644 /root/prod/join-token /etc/tiller
loginctl enable-linger ordinary
wait_until systemctl --user --machine=ordinary@ start tiller-worker
check_restarts ordinary 1000 --user --machine=ordinary@
check_containers ordinary
check_resources ordinary
check_batch_job private-files \
  'echo >>/opt/tiller/bin/tiller; [ -z "$(cat /home/ordinary/key /opt/app/key)" ]' \
  '{constraints: [{attribute: "name", value: "ordinary"}]}' '.stop_reason == "completed"'
[[ -n $(tail -1 /opt/tiller/bin/tiller) ]]

echo "All checks passed"
