# Puts a task's artifacts in the current directory, and replaces those of an earlier version in its
# volumes.
#
# Arguments: JOB_KEY LOCK_FILE VOLUME... -- (ID KIND FILE TARGET)...
# LOCK_FILE may be empty. KIND is tar, zip or file. Each VOLUME and TARGET begins with "./". An ID is
# "HASH_OF_TARGET.SHA256".
#
# Unpacking keeps every existing file, so what is outdated is deleted first. For that, a volume has a
# record .tiller-artifacts/JOB_KEY/ID of each artifact with files in it, which lists those files. While
# the artifact is being unpacked, ID.pending lists the files that may be incomplete.
set -eu
umask 022
job_key=$1 lock_file=$2
shift 2
backup_directory=.tiller-artifacts/replaced

# Calls the function $1 with $volume and $records set, for each volume.
visit_volumes() {
  visit_volume=$1
  shift
  for volume; do
    [ "$volume" != -- ] || break
    [ -d "$volume" ] || continue
    records=$volume/.tiller-artifacts/$job_key
    $visit_volume "$@"
  done
}

# Calls the function $1 with $id, $kind, $file and $target set, for each artifact.
visit_artifacts() {
  visit_artifact=$1
  shift
  while [ "$1" != -- ]; do shift; done
  shift
  while [ $# -gt 0 ]; do
    id=$1 kind=$2 file=$3 target=$4
    shift 4
    $visit_artifact
  done
}

# Prints the artifact's files in the volume, relative to the volume.
list_files() {
  case $target/ in "$volume"/*) ;; *) case $volume in "${target%/}"/*) ;; *) return ;; esac ;; esac
  case $kind in
    tar) tar --list --quoting-style=literal --file "$file" ;;
    zip) unzip -Z1 "$file" ;;
    file) echo ;;
  esac | TARGET=$target VOLUME=$volume/ awk '
    !/\/$/ && !/(^|\/)\.\.(\/|$)/ {
      path = ENVIRON["TARGET"] ($0 == "" ? "" : "/" $0)
      while (sub(/\/\.?\//, "/", path)) {}
      if (index(path, ENVIRON["VOLUME"]) == 1) print "./" substr(path, length(ENVIRON["VOLUME"]) + 1)
    }'
}

# Prints those of the volume's files on standard input that exist and pass the tests of find in "$@".
filter_files() {
  tr '\n' '\0' | (cd "$volume" && xargs -0r sh -c 'find "$@" -maxdepth 0 ! -type d '"$*"' 2>/dev/null; :' find)
}

delete_files() {
  tr '\n' '\0' | (cd "$volume" && xargs -0r rm -f --)
}

# Deletes the files, but keeps the latest of each name, because it may hold a task's data.
move_files_to_backup() {
  names=$(cat)
  [ -n "$names" ] || return 0
  # The second attempt succeeds where an earlier backup has a file in place of a directory.
  link_backups 2>/dev/null || { rm -rf -- "${volume:?}/$backup_directory" && link_backups; }
  printf '%s\n' "$names" | delete_files
}

link_backups() {
  mkdir -p -- "$volume/$backup_directory" && printf '%s\n' "$names" | tr '\n' '\0' |
    (cd "$volume" && xargs -0 cp -Pl --parents --remove-destination -t "$backup_directory" --)
}

# Keeps the names of the files that were unpacked, and never written since. A file from an archive is
# older than its own inode. A plain one is executable, and was last written while it was installed.
filter_unwritten_files() {
  tr '\n' '\0' | (cd "$volume" && xargs -0r stat --printf '%.9Y %.9W %a %s %n\n' --) |
    awk -v kind="$kind" '{ age = $1 - $2 }
      kind == "file" ? ($3 == 755 && age >= 0 && age < 0.01 + $4 / 1e8) : (age < -0.01) {
        sub(/^[^ ]* [^ ]* [^ ]* [^ ]* /, ""); print
      }'
}

# Fails if the job has a record here, or if the volume is a copy, in which every file predates its inode.
may_have_unrecorded_files() {
  for record in "$records"/*; do [ ! -f "$record" ] || return 1; done
  stat --printf '%.9Y %.9W\n' -- "$volume" | awk '{ exit $1 - $2 < -0.01 }'
}

add_current_id() { current_ids="$current_ids $id "; }

list_obsolete_records() {
  for record in "$records"/*; do
    case $record in *.pending | *.files) continue ;; esac
    case $current_ids in *" ${record##*/} "*) ;; *) [ ! -f "$record" ] || echo "${record##*/}" ;; esac
  done
}

delete_outdated_files() {
  [ ! -f "$records/$id" ] || return 0
  files=$(list_files)
  [ -n "$files" ] || return 0
  mkdir -p -- "$records"
  printf '%s\n' "$files" >"$records/$id.files"
  # Release 0.2.0 unpacked without a record.
  if $checks_unrecorded_files; then
    filter_files <"$records/$id.files" | filter_unwritten_files | move_files_to_backup
  fi
  for obsolete_id in $obsolete_ids; do
    old_record=.tiller-artifacts/$job_key/$obsolete_id
    if [ "${obsolete_id%.*}" = "${id%.*}" ]; then
      # The predecessor's other files go too, unless the task has changed them.
      filter_files ! -cnewer "$old_record" <"$records/$obsolete_id" | delete_files
      filter_files <"$records/$id.files" | move_files_to_backup
    else
      # This artifact may be an added one, which must not replace the task's own files.
      list_common_files | filter_files ! -cnewer "$old_record" | delete_files
      list_common_files | filter_files | move_files_to_backup
    fi
  done
}

list_common_files() {
  grep -axFf "$records/$obsolete_id" "$records/$id.files" || [ $? = 1 ]
}

write_pending_record() {
  [ -f "$records/$id.files" ] || return 0
  filter_files <"$records/$id.files" | grep -avxFf - "$records/$id.files" >"$records/$id.pending" || [ $? = 1 ]
}

prepare_volume() {
  for record in "$records"/*.pending; do
    [ ! -f "$record" ] || filter_files <"$record" | delete_files
  done
  rm -f -- "$records"/*.pending "$records"/*.files
  obsolete_ids=$(list_obsolete_records)
  checks_unrecorded_files=false
  if may_have_unrecorded_files; then checks_unrecorded_files=true; fi
  visit_artifacts delete_outdated_files "$@"
  visit_artifacts write_pending_record "$@"
  set -- "$records"/*.pending
  [ ! -f "$1" ] || sync -- "$@" "$records"
}

unpack_artifact() {
  case $kind in
    tar) mkdir -p -- "$target" && tar --extract --skip-old-files --no-same-owner --file "$file" --directory "$target" ;;
    zip) mkdir -p -- "$target" && unzip -q -n "$file" -d "$target" ;;
    file) [ -e "$target" ] || install -D -T -m 755 "$file" "$target" ;;
  esac || {
    status=$?
    echo "cannot unpack the artifact with sha256 ${id#*.}" >&2
    exit $status
  }
}

# The time of a record is that at which its files were complete.
commit_volume() {
  set -- "$records"/*.files
  [ -f "$1" ] || return 0
  sync --file-system -- "$records"
  for record; do
    touch -- "$record"
    mv -- "$record" "${record%.files}"
  done
  for obsolete_id in $(list_obsolete_records); do rm -- "$records/$obsolete_id"; done
  rm -- "$records"/*.pending
  sync -- "$records"
}

if [ -n "$lock_file" ]; then
  exec 9<"$lock_file"
  flock 9
fi
current_ids=
visit_artifacts add_current_id "$@"
visit_volumes prepare_volume "$@"
visit_artifacts unpack_artifact "$@"
visit_volumes commit_volume "$@"
