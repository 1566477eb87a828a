# shellcheck shell=bash
# Functions shared by the launcher of a checkout and the launcher of the distribution archive.

# Prints the home directory of the first JDK 25 found, or exits with installation instructions.
find_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  cat >&2 <<'MESSAGE'
Gridshed needs JDK 25, and none was found in JAVA_HOME, on PATH or in the usual install directories.
Install one and run this command again:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  macOS:              brew install --cask temurin@25
  any system:         download it from https://adoptium.net and set JAVA_HOME
MESSAGE
  exit 2
}

# Replaces this process with the CLI. The parameters are the class path, run-server.sh, the default directory of the
# AOT cache, and then the CLI's arguments.
run_cli() {
  local server_script=$2
  export JAVA_HOME CLASSPATH=$1 GRIDSHED_CACHE_DIR=${GRIDSHED_CACHE_DIR-$3}
  shift 3
  # The JVM decodes arguments and file names by the locale, which is ASCII if it is unset or not installed.
  if [[ $(locale charmap 2>/dev/null) == ANSI_X3.4-1968 ]]; then
    export LC_ALL=C.UTF-8
  fi
  if [[ ${1:-} == server || "${1:-} ${2:-}" == "connector run" ]]; then
    exec bash "$server_script" -- "$@"
  fi
  local command_options=
  if [[ ${1:-} =~ ^(scenario|fleet|bench|bench-brokers)$ ]]; then
    # Compile the branches that only an event takes, so that the first event does not deoptimize.
    command_options="-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:MetaspaceSize=256m"
    [[ $OSTYPE != linux* ]] || command_options+=" -XX:+UseTransparentHugePages"
    # Millions of long-lived agents: a collector without concurrent work, and a large young generation.
    command_options+=" -XX:+UseParallelGC -XX:InitialRAMPercentage=30 -XX:NewRatio=2"
    command_options+=" -XX:-UseAdaptiveSizePolicy -XX:InitialSurvivorRatio=10 -XX:MaxTenuringThreshold=2"
    # Limits the heap to 32 GB. With 8-byte references, agents are larger and cause more cache misses.
    command_options+=" -XX:+UseCompressedOops"
    if [[ $* =~ --device-count[=\ ]([1-9][0-9]*) ]] && ((BASH_REMATCH[1] > 10000000)); then
      # So many devices would fill that heap's old generation. This alignment keeps 4-byte references up to 64 GB.
      command_options+=" -XX:ObjectAlignmentInBytes=16 -XX:InitialRAMPercentage=50 -XX:NewRatio=7"
    fi
    if [[ "$1 ${2:-}" == "bench machines" ]]; then
      # A fleet's machine runs nothing else, and the process on a server's machine touches little of its heap.
      command_options+=" -XX:InitialRAMPercentage=70 -XX:MaxRAMPercentage=70 -XX:NewRatio=5"
    fi
  elif [[ ${1:-} == simulate ]]; then
    # The JVM would otherwise retain the blocked virtual threads of every finished seed.
    command_options="-XX:+UseSerialGC -Xmx1g -Xmn512m -Djdk.trackAllThreads=false"
  fi
  # The simulate command opens java.lang to schedule virtual threads itself.
  # shellcheck disable=SC2086 # Each variable holds several options.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    --add-opens=java.base/java.lang=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -XX:+UseCompactObjectHeaders -XX:MaxRAMPercentage=50 \
    $command_options ${GRIDSHED_JAVA_OPTIONS:-} io.gridshed.cli.Main "$@"
}
