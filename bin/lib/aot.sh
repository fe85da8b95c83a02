# Sourced by the launchers. Requires JAVA_HOME, java_version and library_directory.

# An ahead-of-time cache fits one build of the JDK, wherever that is installed.
jdk_build=$java_version
while read -r line; do
  if [[ $line =~ ^(IMPLEMENTOR|JAVA_RUNTIME_VERSION|OS_ARCH)=\"(.*)\" ]]; then
    jdk_build+=-${BASH_REMATCH[2]//[^A-Za-z0-9.+]/_}
  fi
done <"$JAVA_HOME/release"
aot_directory=$library_directory/aot-$jdk_build
server_cache=$aot_directory-server.aot

# It also fits one order of the jars. The JVM would expand a wildcard in the file system's order.
printf -v class_path '%s:' "$library_directory"/*.jar
class_path=${class_path%:}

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
    -cp "$class_path" dev.tiller.cli.StartupTraining &>"$1/training.log" &&
    chmod a+r "$1/partial.aot" && mv "$1/partial.aot" "$1/cli.aot" || touch "$1/failed"
}
