# Sourced by the launchers in a source checkout. Requires TILLER_HOME and JAVA_HOME.

# Succeeds if the jars in $1 are newer than every source file.
is_build_current() {
  [[ -e $1/build.timestamp ]] &&
    [[ -z $(find "$TILLER_HOME"/{pom.xml,conf,*/pom.xml,*/src/main} -newer "$1/build.timestamp" -print -quit) ]]
}

# Builds module $1 and collects its runtime class path in directory $2, unless that is current.
build_module_if_stale() {
  local module=$1 library_directory=$2
  is_build_current "$library_directory" && return
  if ! command -v mvn >/dev/null; then
    echo "Building Tiller requires Maven 3.8 or later, and mvn is not in PATH. Try: apt install maven" >&2
    exit 1
  fi
  mkdir -p "$TILLER_HOME/target"
  (
    cd "$TILLER_HOME"
    flock 9
    is_build_current "$library_directory" && exit
    echo "Building the $module module..." >&2
    touch target/build.timestamp
    rm -rf ./*/target/dependency ./*/target/*.jar
    if ! mvn --batch-mode --quiet -Dquick -Dmaven.test.skip --projects "$module" --also-make \
      package dependency:copy-dependencies -DincludeScope=runtime >target/build.log 2>&1 </dev/null; then
      cat target/build.log >&2
      exit 1
    fi
    cp "$module"/target/tiller-"$module"-*.jar target/build.timestamp --preserve=timestamps "$module/target/dependency"
    picocli_jar=$(echo "$module"/target/dependency/picocli-*.jar)
    "$JAVA_HOME/bin/java" -cp "$picocli_jar" bin/lib/UpgradeClassFiles.java "$picocli_jar"
    # Netty would otherwise extract these to the temporary directory, which may be mounted noexec.
    for jar in "$TILLER_HOME/$module"/target/dependency/netty-*-linux-*.jar; do
      (cd "$module/target/dependency" && "$JAVA_HOME/bin/jar" --extract --file "$jar" META-INF/native/)
    done
    mv "$module/target/dependency/META-INF/native" "$module/target/dependency"
    rmdir "$module/target/dependency/META-INF"
    # Replacing the directory keeps the jars of running processes intact.
    rm -rf "$library_directory"
    mkdir -p "$(dirname "$library_directory")"
    mv "$module/target/dependency" "$library_directory"
  ) 9>"$TILLER_HOME/target/build.lock"
}
