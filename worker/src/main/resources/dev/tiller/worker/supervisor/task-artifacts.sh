# Puts a task's artifacts in the current directory, and replaces those of an earlier version in its
# volumes.
#
# Arguments: JOB_KEY JOB_LOCK_FILE LOCK_FILE CACHE_DIRECTORY VOLUME... -- (ID KIND FILE TARGET)...
# Both lock files may be empty. KIND is tar, zip or file. Each VOLUME and TARGET is "." or begins with "./".
# An ID is "HASH_OF_TARGET.SHA256".
#
# Unpacking keeps every existing file, so what is outdated is deleted first. For that, a volume has a
# record .tiller-artifacts/JOB_KEY/ID of each artifact with files in it, which lists those files. While
# the artifact is being unpacked, ID.pending lists the files that may be incomplete. ID.changed lists
# those that already existed with another content, and former.changed those that remain of earlier
# artifacts. ID.restored lists the files that were unpacked again after the record's time, and
# displaced.list those that an unfinished run has moved to the backup; ID.unchanged.list has
# those of them that no task had changed. ID.retired says that a task has started without the artifact.
# ID.missing.changed lists the files of the latest restoration, and has the time of its start.
# external.list has the possibly outdated files to which a link leads out of the volume.
# ID-rest is the retired record of the unchanged files that remain of an artifact with a successor.
#
# A task without artifacts runs this script too if a volume has records. Such a VOLUME may be absolute.
set -eu
umask 022
job_key=$1 job_lock_file=$2 lock_file=$3 cache_directory=$4
shift 4
backup_directory=.tiller-artifacts/replaced

# Calls the function $1 with $volume, $records and $volume_ids set, for each volume.
visit_volumes() {
  visit_volume=$1
  shift
  for volume; do
    [ "$volume" != -- ] || break
    [ -d "$volume" ] || continue
    records=$volume/.tiller-artifacts/$job_key
    volume_ids=
    visit_artifacts add_volume_id "$@"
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

# Selects the lines that equal one in the file $1. The other arguments are those of grep.
match_lines() {
  grep -axFf "$@" || [ $? = 1 ]
}

list_members() {
  case $kind in
    tar) tar --list --quoting-style=literal --file "$file" ;;
    zip) unzip -Z1 "$file" ;;
    file) echo ;;
  esac
}

is_volume_targeted() {
  case $target/ in "$volume"/*) ;; *) case $volume in "${target%/}"/*) ;; *) return 1 ;; esac ;; esac
}

convert_member_names() {
  TARGET=$target VOLUME=$volume/ awk '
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

list_ancestors() {
  awk '{ while (sub(/\/[^\/]*$/, "") && !seen[$0]++) print "./" $0 }'
}

# Prints the ancestors that were read-only, of the files on standard input, which are relative to $1.
make_parents_writable() {
  list_ancestors | tr '\n' '\0' |
    (cd "$1" && xargs -0r sh -c 'find "$@" -maxdepth 0 -type d ! -perm -u+w -print -exec chmod u+w {} + 2>/dev/null; :' find)
}

# Prints the ancestors that pass the test of find in $2, of the files on standard input, which are relative to $1.
filter_ancestors() {
  list_ancestors | tr '\n' '\0' |
    (cd "$1" && xargs -0r sh -c 'find "$@" -maxdepth 0 '"$2"' 2>/dev/null; :' find) | cut -b3-
}

# Prints those of $names to which no link leads out of the volume.
exclude_external_files() {
  links=$(printf '%s\n' "$names" | filter_ancestors "$volume" '-type l' | while IFS= read -r link; do
    case $(realpath -m -- "$volume/$link")/ in "$(realpath -- "$volume")"/*) ;; *) printf '%s/\n' "$link" ;; esac
  done)
  printf '%s\n' "$names" | LINKS=$links awk '
    BEGIN { count = split(ENVIRON["LINKS"], links, "\n") }
    { for (i = 1; i <= count; i++) if (index($0, links[i]) == 1) next; print }'
}

# Deletes the files, but keeps the latest of each name, because it may hold a task's data.
move_files_to_backup() {
  names=$(cat)
  [ -z "$names" ] || names=$(exclude_external_files)
  [ -n "$names" ] || return 0
  # The second attempt succeeds where an earlier backup has a file in place of a directory.
  link_backups 2>/dev/null || { delete_conflicting_backups && link_backups; }
  printf '%s\n' "$names" >>"$records/displaced.list"
  sync -- "$records/displaced.list" "$records"
  printf '%s\n' "$names" | delete_files
}

delete_conflicting_backups() (
  volume=$volume/$backup_directory
  printf '%s\n' "$names" | list_ancestors | filter_files | delete_files
  printf '%s\n' "$names" | tr '\n' '\0' | (cd "$volume" && xargs -0 rm -rf --)
)

# A file stays in the backup if a directory has taken its name.
return_displaced_files() {
  [ -f "$records/displaced.list" ] || return 0
  list_missing_files "$records/displaced.list" | tr '\n' '\0' |
    (cd "$volume/$backup_directory" && xargs -0r cp -Pln --parents -t ../.. --) 2>/dev/null || :
  sync --file-system -- "$records"
  rm -- "$records/displaced.list"
}

# The return has set the files' ctimes, so they need a record with a later time.
record_returned_files() {
  for record in "$records"/*.unchanged.list; do
    [ -f "$record" ] || continue
    touch -- "$record"
    rm -f -- "${record%.unchanged.list}.missing.changed"
    mv -- "$record" "${record%.unchanged.list}.restored"
  done
}

link_backups() {
  mkdir -p -- "$volume/$backup_directory" && printf '%s\n' "$names" | tr '\n' '\0' |
    (cd "$volume" && xargs -0 cp -Pl --parents --remove-destination -t "$backup_directory" --)
}

# Prints the files of the record $id.files that have the same content as in the download $file.
list_identical_files() {
  [ -n "$(filter_files <"$records/$id.files")" ] || return 0
  case $kind in
    tar)
      # tar prints each member's name, and then a line for each difference.
      tar --compare --verbose --quoting-style=literal --file "$file" --directory "$target" 2>&1 | awk '
        index($0, name ": ") == 1 || index($0, path ": ") == 1 || /^tar: / { if (!/: (Uid|Gid|Mode) differs$/) equal = 0; next }
        { if (equal) print name; name = path = $0; sub(/^\/+/, "", path); equal = 1 }
        END { if (equal) print name }'
      ;;
    zip)
      # unzip reads a member's name as a pattern.
      list_members | sed 'p; s/[][*?\\]/\\&/g' | while IFS= read -r name && IFS= read -r pattern; do
        if [ -f "$target/$name" ] && unzip -p "$file" "$pattern" | cmp -s -- - "$target/$name"; then
          printf '%s\n' "$name"
        fi
      done
      ;;
    file) if cmp -s -- "$file" "$target"; then echo; fi ;;
  esac 2>/dev/null | convert_member_names | match_lines "$records/$id.files"
}

# Prints the files of the record $id.files that release 0.2.0 has unpacked from another download.
list_legacy_files() (
  for file in "$cache_directory"/artifact-*/file; do
    sha256=${file%/file}
    case $current_ids in *".${sha256##*-} "*) ;; *) list_identical_files | filter_files ;; esac
  done
)

# Fails if the job has a record here.
may_have_unrecorded_files() {
  for record in "$records"/*; do
    case $record in *.changed | *.list) ;; *) [ ! -f "$record" ] || return 1 ;; esac
  done
}

add_current_id() { current_ids="$current_ids $id "; }

add_volume_id() { if is_volume_targeted; then volume_ids="$volume_ids $id "; fi; }

list_obsolete_records() {
  for record in "$records"/*; do
    case $record in *.pending | *.files | *.changed | *.restored | *.retired | *.list) continue ;; esac
    case $volume_ids in *" ${record##*/} "*) ;; *) [ ! -f "$record" ] || echo "${record##*/}" ;; esac
  done
}

list_missing_files() {
  filter_files <"$1" | match_lines - -v "$1"
}

# Prints those of the files on standard input that have not changed since the last restoration of $1.
filter_restored_files() {
  [ ! -f "$records/$1.restored" ] ||
    match_lines "$records/$1.restored" | filter_files ! -cnewer ".tiller-artifacts/$job_key/$1.restored"
}

prepare_restoration() {
  rm -f -- "$records/$id.retired"
  missing_files=$(list_missing_files "$records/$id")
  [ -n "$missing_files" ] || return 0
  printf '%s\n' "$missing_files" | make_parents_writable "$volume" >/dev/null
  printf '%s\n' "$missing_files" >"$records/$id.pending"
  printf '%s\n' "$missing_files" >"$records/$id.missing.changed"
  filter_restored_files "$id" <"$records/$id" | cat - "$records/$id.pending" >"$records/$id.restored.files"
}

# Excludes the job's tasks on other workers that share the volume. All lock volumes in the same order.
lock_records() {
  [ -n "$job_lock_file" ] && [ -r "$records" ] || return 0
  inode=$(stat -Lc %d:%i -- "$records")
  case $locked_inodes in *" $inode "*) return ;; esac
  # This process keeps the previous lock until the sandbox ends.
  if [ -n "$locked_inodes" ]; then sleep infinity >/dev/null 2>&1 & fi
  locked_inodes="$locked_inodes $inode "
  # NFS shares only the locks of files that are open for writing.
  if (: >>"$records/.lock") 2>/dev/null; then exec 8>>"$records/.lock"; else exec 8<"$records"; fi
  # An NFS mount without a lock service refuses.
  flock 8 || :
}

# If a target loses more artifacts than it gains, one was removed, and only a common file tells which.
is_predecessor() {
  [ "${obsolete_id%.*}" = "${id%.*}" ] || return 1
  removed_count=0
  for other_id in $obsolete_ids $volume_ids; do
    [ "${other_id%.*}" = "${id%.*}" ] || continue
    case $volume_ids in
      *" $other_id "*) [ -f "$records/$other_id" ] || removed_count=$((removed_count - 1)) ;;
      *) [ -f "$records/$other_id.retired" ] || removed_count=$((removed_count + 1)) ;;
    esac
  done
  [ $removed_count -le 0 ] || [ -n "$(list_common_files)" ]
}

delete_outdated_files() {
  is_volume_targeted || return 0
  if [ -f "$records/$id" ]; then
    prepare_restoration
    return
  fi
  files=$(list_members | convert_member_names)
  [ -n "$files" ] || return 0
  mkdir -p -- "$records"
  printf '%s\n' "$files" >"$records/$id.files"
  make_parents_writable "$volume" <"$records/$id.files" >/dev/null
  # Release 0.2.0 unpacked without a record.
  if $checks_unrecorded_files; then
    list_legacy_files | sort -u | move_files_to_backup
  fi
  for obsolete_id in $obsolete_ids; do
    if [ -f "$records/$obsolete_id.retired" ]; then
      displace_retired_files
      continue
    elif is_predecessor; then
      # The predecessor's other files go too, unless the task has changed them.
      make_parents_writable "$volume" <"$records/$obsolete_id" >/dev/null
      remove_unchanged_files <"$records/$obsolete_id"
      [ ! -f "$records/former.changed" ] ||
        match_lines "$records/former.changed" "$records/$id.files" | filter_files | move_files_to_backup
    else
      list_common_files | remove_unchanged_files
    fi
    # This artifact may be an added one, which must not replace the task's own files.
    list_common_files | filter_files | move_files_to_backup
    check_external_files
  done
  [ -z "$obsolete_ids" ] || delete_empty_directories <"$records/$id.files"
}

# The common files that remain are outside the volume, and cannot be linked into the backup. One with
# a later ctime but no later mtime than the unpacking may be the obsolete artifact's or the task's.
check_external_files() {
  old_record=.tiller-artifacts/$job_key/$obsolete_id
  names=$(list_common_files | match_lines "$volume/$old_record.changed" -v |
    filter_files -cnewer "$old_record.changed" ! -newer "$old_record")
  [ -n "$names" ] || return 0
  printf '%s\n' "$names" >"$records/external.list"
  name=$(list_identical_files | match_lines - -v "$records/external.list" | sed -n 1p)
  [ -n "$name" ] || return 0
  echo "cannot update $volume/${name#./}: a link leads out of the volume, and the file may hold the task's data." \
    "Delete the file to have it replaced, or touch it to keep it" >&2
  exit 1
}

delete_empty_directories() {
  tr '\n' '\0' | (cd "$volume" && xargs -0r sh -c 'find "$@" -type d -empty -delete 2>/dev/null; :' find)
}

# A change of the owner or a copy sets every ctime.
has_original_ctimes() {
  [ "$(stat -c %y -- "$records/$obsolete_id")" = "$(stat -c %z -- "$records/$obsolete_id")" ]
}

filter_unchanged_files() {
  old_record=.tiller-artifacts/$job_key/$obsolete_id
  [ -f "$volume/$old_record.changed" ] || touch -- "$volume/$old_record.changed"
  candidates=$(match_lines "$volume/$old_record.changed" -v)
  if has_original_ctimes; then
    printf '%s\n' "$candidates" | filter_files ! -cnewer "$old_record"
    printf '%s\n' "$candidates" | filter_restored_files "$obsolete_id"
  else
    printf '%s\n' "$candidates" | filter_files ! -newer "$old_record"
  fi
}

# Deletes those of the files on standard input whose ctime lies between the mtimes of the records $1 and $2.
delete_files_of_interval() {
  filter_files -cnewer ".tiller-artifacts/$job_key/$1" ! -cnewer ".tiller-artifacts/$job_key/$2" | delete_files
}

# Only a ctime within the unpacking or the latest restoration shows that a file is the artifact's. Other files
# go to the backup: the mtime misses a rename, and the task may have renamed or linked a directory with its own files.
remove_unchanged_files() {
  unchanged_files=$(filter_unchanged_files | sort -u)
  printf '%s\n' "$unchanged_files" | delete_files_of_interval "$obsolete_id.changed" "$obsolete_id"
  if [ -f "$records/$obsolete_id.missing.changed" ]; then
    printf '%s\n' "$unchanged_files" | match_lines "$records/$obsolete_id.missing.changed" |
      delete_files_of_interval "$obsolete_id.missing.changed" "$obsolete_id.restored"
  fi
  printf '%s\n' "$unchanged_files" | filter_files | move_files_to_backup
}

# The version to which a failure reverts lacks the artifact, and so could not restore deleted files.
displace_retired_files() {
  unchanged_list=$records/$obsolete_id.unchanged.list
  [ -f "$unchanged_list" ] || filter_unchanged_files <"$records/$obsolete_id" | sort -u >"$unchanged_list"
  match_lines "$unchanged_list" "$records/$id.files" | filter_files | move_files_to_backup
}

list_common_files() {
  match_lines "$records/$obsolete_id" "$records/$id.files"
}

write_pending_record() {
  [ -f "$records/$id.files" ] || return 0
  list_missing_files "$records/$id.files" >"$records/$id.pending"
  list_identical_files | match_lines - -v "$records/$id.files" | filter_files >"$records/$id.changed"
}

delete_incomplete_files() {
  set -- "$records"/*.pending
  [ -f "$1" ] || return 0
  cat -- "$@" | filter_files | delete_files
  # The unfinished run may have made a directory of an earlier artifact's file.
  for record in "$records"/*; do
    case $record in *.pending | *.files | *.changed) ;; *) delete_empty_directories <"$record" ;; esac
  done
}

# The records must exist to be locked, and be locked before they are read.
create_shared_records() {
  [ -n "$job_lock_file" ] && [ ! -d "$records" ] && is_volume_targeted || return 0
  [ -z "$(list_members | convert_member_names)" ] || mkdir -p -- "$records"
}

# At the volume's second mount point, the lists are those of this run.
undo_unfinished_run() {
  inode=$(stat -Lc %d:%i -- "$volume")
  case $prepared_inodes in *" $inode "*) return 0 ;; esac
  prepared_inodes="$prepared_inodes $inode "
  delete_incomplete_files
  [ ! -d "$records" ] || rm -f -- "$records"/*.pending "$records"/*.files
  return_displaced_files
  record_returned_files
}

prepare_volume() {
  visit_artifacts create_shared_records "$@"
  lock_records
  undo_unfinished_run
  [ -z "$volume_ids" ] || targets_volume=true
  obsolete_ids=$(list_obsolete_records)
  checks_unrecorded_files=false
  if may_have_unrecorded_files; then checks_unrecorded_files=true; fi
  visit_artifacts delete_outdated_files "$@"
  visit_artifacts write_pending_record "$@"
  set -- "$records"/*.pending
  [ -f "$1" ] || return 0
  sync -- "$@" "$records"
  # The unpacked files need a later time than ID.changed, on a clock with ticks of up to 10 ms.
  sleep 0.01
}

# Prints the names of the members that occur more than once, and whose file does not exist.
list_repeated_members() {
  list_members 2>/dev/null | awk '
    !/\/$/ { path = "/" $0; while (sub(/\/\.?\//, "/", path)) {}; paths[$0] = path; counts[path]++ }
    END { for (name in paths) if (counts[paths[name]] > 1) print name }' |
    while IFS= read -r name; do
      [ -e "$target/$name" ] || [ -L "$target/$name" ] || printf '%s\n' "$name"
    done
}

# A task may have replaced a directory with a link to a path that only its own sandbox has.
list_dangling_links() {
  if $targets_volume; then list_members | filter_ancestors "$target" '-xtype l'; fi
}

unpack_zip() {
  links=$(list_dangling_links)
  set -- unzip -q -n "$file" -d "$target"
  if [ -z "$links" ]; then
    "$@"
  else
    printf '%s\n' "$links" | sed 's/[][*?\\]/\\&/g; s,$,/*,' | tr '\n' '\0' | xargs -0 "$@" -x
  fi
}

# --skip-old-files also skips a member that supersedes an earlier one.
unpack_tar() {
  repeated_names=$(list_repeated_members)
  set -- --extract --no-same-owner --no-same-permissions --file "$file" --directory "$target"
  links=$(list_dangling_links)
  printf '%s' "$links" | tar "$@" --skip-old-files --anchored --no-wildcards --exclude-from - || return
  [ -n "$repeated_names" ] || return 0
  read_only_names=$(printf '%s\n' "$repeated_names" | make_parents_writable "$target")
  printf '%s\n' "$repeated_names" | tr '\n' '\0' | tar "$@" --no-recursion --null --files-from - || return
  printf '%s' "$read_only_names" | tr '\n' '\0' | (cd "$target" && xargs -0r chmod u-w --)
}

install_file() {
  if [ -e "$target" ] && [ ! -d "$target" ]; then return 0; fi
  if $targets_volume && [ -n "$(printf '%s\n' "$target" | filter_ancestors . '-xtype l')" ]; then return 0; fi
  install -D -T -m 755 "$file" "$target"
}

unpack_artifact() {
  case $kind in
    tar) mkdir -p -- "$target" && unpack_tar ;;
    zip) mkdir -p -- "$target" && unpack_zip ;;
    file) install_file ;;
  esac || {
    status=$?
    echo "cannot unpack the artifact with sha256 ${id#*.}" >&2
    exit $status
  }
}

# Succeeds if a newly unpacked artifact has the target of the obsolete one, or one of its files.
has_successor() {
  for new_id in $new_ids; do
    [ "${new_id%.*}" != "${obsolete_id%.*}" ] || return 0
    [ -z "$(match_lines "$records/$new_id" "$records/$obsolete_id")" ] || return 0
  done
  return 1
}

# Prints the unchanged files of the obsolete artifact that no current one contains.
list_remaining_files() {
  names=$(filter_unchanged_files <"$records/$obsolete_id" | sort -u)
  for current_id in $volume_ids; do
    [ ! -f "$records/$current_id" ] || names=$(printf '%s\n' "$names" | match_lines "$records/$current_id" -v)
  done
  printf '%s' "$names"
}

# The time of a record is that at which its files were complete, and equals its ctime.
commit_volume() {
  [ -w "$records" ] || return 0
  obsolete_ids=$(list_obsolete_records)
  new_ids=
  set -- "$records"/*.files
  if [ -f "$1" ]; then
    rm -f -- "$records"/*.list
    sync --file-system -- "$records"
    for record; do
      case $record in *.restored.files) ;; *) new_ids="$new_ids $(basename -- "$record" .files)" ;; esac
      touch -- "$record"
      mv -- "$record" "${record%.files}"
      touch -- "${record%.files}"
    done
  fi
  for obsolete_id in $obsolete_ids; do
    record=$records/$obsolete_id
    # Without a successor, its files may be the task's data from now on.
    if ! has_successor; then
      [ -f "$record.retired" ] || touch -- "$record.retired"
      continue
    fi
    cat -- "$record" >>"$records/former.changed"
    filter_files <"$records/former.changed" | LC_ALL=C sort -u -o "$records/former.changed"
    remaining_files=$(list_remaining_files)
    rm -f -- "$record" "$record.changed" "$record.missing.changed" "$record.restored" "$record.retired"
    [ -n "$remaining_files" ] || continue
    record=${record%-rest}-rest
    touch -- "$record.retired"
    printf '%s\n' "$remaining_files" >"$record"
  done
  rm -f -- "$records"/*.pending
  # This also makes the deletion of an earlier pending list durable, before the task uses those names.
  sync -- "$records"
}

if [ -n "$job_lock_file" ]; then
  exec 6<"$job_lock_file"
  flock 6
fi
if [ -n "$lock_file" ]; then
  exec 9<"$lock_file"
  flock 9
fi
current_ids= locked_inodes= prepared_inodes= targets_volume=false
visit_artifacts add_current_id "$@"
visit_volumes prepare_volume "$@"
visit_artifacts unpack_artifact "$@"
visit_volumes commit_volume "$@"
