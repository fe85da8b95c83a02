# PID 1 of the PID, mount and IPC namespaces of one command. When it exits, the kernel kills the
# command's other processes.
#
# Arguments: SANDBOX_DIRECTORY COMMAND...
# SANDBOX_DIRECTORY holds the mount table "fstab", the command's standard input "input", and
# optionally its root directory "root". Once the mounts exist, the script prints its own PID and the
# command's, as the supervisor sees them. A line of standard input then starts the command.
set -e
cd "$1"
read -r init_pid _ </proc/self/stat
# Keeps this shell's own messages, such as "Terminated", out of the task's log.
exec 4<&0 5>&2 2>/dev/null
{
  exec 3<input 2>&5 5>&-
  read -r main_pid _ </proc/self/stat
  mount --no-mtab --no-canonicalize --all --fstab fstab
  if [ -d root ]; then
    cd root
    pivot_root . .
    umount --no-mtab --no-canonicalize --lazy .
  fi
  cd /
  shift
  echo "$init_pid $main_pid"
  read -r _ <&4
  exec setsid "$@" <&3 3<&- 4<&-
} &
cd /
wait $!
