# Sourced by the launchers. Requires JAVA_HOME, java_version and library_directory.

# An ahead-of-time cache fits one JDK build and class path.
aot_directory=$library_directory/aot${JAVA_HOME//\//-}-$java_version
server_cache=$aot_directory-server.aot

# Adds the CLI's cache to jvm_flags. The first command creates it, in the background, if the library
# directory is writable.
use_cli_cache() {
  local cache=$aot_directory
  if [[ -r $cache/cli.aot ]]; then
    jvm_flags+=("-XX:AOTCache=$cache/cli.aot" "-Xlog:aot*=off:stderr")
  elif [[ ! -e $cache/failed ]] && mkdir -p "$cache" 2>/dev/null && [[ -w $cache ]]; then
    create_cli_cache "$cache" </dev/null &>/dev/null 9<"$cache" &
  fi
}

# A run that is killed is repeated by a later command. One that fails is not.
create_cli_cache() {
  trap '' HUP
  flock --nonblock 9 && [[ ! -e $1/cli.aot ]] || return 0
  nice "$JAVA_HOME/bin/java" "${jvm_flags[@]}" "-XX:AOTCacheOutput=$1/partial.aot" \
    -cp "$library_directory/*" dev.tiller.cli.StartupTraining &>"$1/training.log" &&
    chmod a+r "$1/partial.aot" && mv "$1/partial.aot" "$1/cli.aot" || touch "$1/failed"
}
