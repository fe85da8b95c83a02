# Runs a command outside a container with the rights over files that a container's root has.
#
# Arguments: UID_MAP GID_MAP COMMAND...
# Only a process outside a user namespace can write maps of several ranges, so a placeholder holds it.
set -e
placeholder_pid=$(unshare --user sh -c 'sleep 60 >/dev/null 2>&1 & echo $!')
printf %s "$1" >"/proc/$placeholder_pid/uid_map"
printf %s "$2" >"/proc/$placeholder_pid/gid_map"
exec 7<"/proc/$placeholder_pid/ns/user"
kill -KILL "$placeholder_pid"
shift 2
exec nsenter --user=/proc/self/fd/7 \
  setpriv --no-new-privs --inh-caps=-all --bounding-set=-all,+dac_override,+fowner "$@"
