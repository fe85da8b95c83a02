# Runs the unpacker, unless it has finished the same work before and none of its files is missing.
#
# Arguments: COMPLETION_FILE COMPLETION_KEY MOUNT_POINT... -- COMMAND...
# COMPLETION_FILE is relative to each volume. Volume.writeCompletionFile describes it.
completion_file=$1 completion_key=$2
shift 2
is_complete=true
[ "$1" != -- ] || is_complete=false
while [ "$1" != -- ]; do
  $is_complete && (
    cd -- "$1" && [ -f "$completion_file" ] && exec <"$completion_file" &&
      read -r key && [ "$key" = "$completion_key" ] && exec xargs -0r ls -dU --
  ) >/dev/null 2>&1 || is_complete=false
  shift
done
shift
umask 022
$is_complete || exec "$@"
