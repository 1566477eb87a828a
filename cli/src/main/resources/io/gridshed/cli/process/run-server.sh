#!/usr/bin/env bash
# Replaces this process with the JVM of one node. `gridshed server` and the nodes of a local cluster both start here.
#
# Usage: run-server.sh [JAVA_OPTION...] -- server ARGUMENT...
#        run-server.sh -- create-aot-cache
# It reads JAVA_HOME, CLASSPATH, GRIDSHED_JAVA_OPTIONS and GRIDSHED_CACHE_DIR.
set -euo pipefail

# The JVM uses an AOT cache only if these options equal those of its training run.
required_options=(
  --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  # -javaagent adds this module.
  --add-modules=java.instrument
  -XX:+UseCompactObjectHeaders
  # Limits the default heap to 32 GB.
  -XX:+UseCompressedOops
  # Machine code in the cache would crash on a processor with fewer instructions.
  -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching
)

default_options=(
  -XX:+ExitOnOutOfMemoryError
  -Dio.netty.leakDetection.level=disabled
  -XX:MaxRAMPercentage=50
  # The default is two arenas per core, each of which keeps at least 4 MB.
  -Dorg.apache.ratis.thirdparty.io.netty.allocator.numDirectArenas=2
  # Above the size of all classes, so that loading them starts no collection.
  -XX:MetaspaceSize=256m
  # Compile the branches that only an event takes, so that the first event does not deoptimize.
  -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0
)

# The heap follows the live data, not the machine's memory. journal/heap-size.md has the measurements.
collector_options=(
  -XX:+UseG1GC
  -XX:InitialRAMPercentage=0
  -Xmn96m
  -XX:G1HeapRegionSize=4m
  -XX:MinHeapFreeRatio=22 -XX:MaxHeapFreeRatio=27
  # Above the occupancy that these ratios leave, so that marking starts only when the old generation has grown.
  -XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=82
  # G1 would double a small heap whenever pauses take 1% of the time, which a fixed young generation gains nothing from.
  -XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=0
)

# Prints a file name that depends on the JDK, the jars and the options. JDK 25 itself does not notice every changed jar.
get_cache_name() {
  local jars jar
  IFS=: read -ra jars <<<"$CLASSPATH"
  {
    echo "${required_options[*]}"
    stat --dereference --format='%s %Y' "${jars[@]}"
    cat "$JAVA_HOME/release"
    for jar in "${jars[@]}"; do
      [[ ${jar##*/} != *gridshed-* ]] || cat "$jar"
    done
  } | cksum | sed -E 's/^([0-9]+).*/server-\1.aot/'
}

# Returns whether the cache file $1 matches its checksum. Even with its own check, some damage stops the JVM.
is_cache_intact() {
  [[ -f $1 && -f $1.cksum && $(cksum <"$1") == "$(<"$1.cksum")" ]]
}

# Trains and publishes the cache file $1, and deletes older ones. Further parameters are options of flock.
create_cache() (
  local cache_file=$1 directory=${1%/*}
  shift
  mkdir -p "$directory"
  exec 9>"$directory/training.lock"
  flock "$@" 9
  ! is_cache_intact "$cache_file" || exit 0
  local work_directory=$directory/training temporary_directory=/tmp
  [[ ! ${GRIDSHED_JAVA_OPTIONS:-} =~ -Djava\.io\.tmpdir=([^ ]+) ]] || temporary_directory=${BASH_REMATCH[1]}
  rm -rf "$work_directory"
  mkdir "$work_directory"
  unset JDK_JAVA_OPTIONS JAVA_TOOL_OPTIONS
  local java_command=(timeout --foreground 20m "$JAVA_HOME/bin/java" "${required_options[@]}" -XX:+UseG1GC -Xmx768m
    -Djava.io.tmpdir="$temporary_directory" -XX:AOTConfiguration="$work_directory/configuration")
  if ! {
    "${java_command[@]}" -XX:AOTMode=record io.gridshed.cli.TrainingRun "$work_directory/cluster" &&
      "${java_command[@]}" -XX:AOTMode=create -XX:AOTCache="$work_directory/server.aot"
  } >"$directory/training.log" 2>&1; then
    echo "gridshed: cannot create the AOT cache. See $directory/training.log" >&2
    exit 1
  fi
  rm -f "$directory"/server-*.aot*
  cksum <"$work_directory/server.aot" >"$cache_file.cksum"
  mv "$work_directory/server.aot" "$cache_file"
  sync "$cache_file" "$cache_file.cksum" "$directory" "$directory/.."
  rm -rf "$work_directory"
)

# Prints the value of the --config option among the parameters, or nothing.
find_config_file() {
  while (($# > 0)); do
    case $1 in
      --config) echo "${2:-}" && return ;;
      --config=*) echo "${1#*=}" && return ;;
    esac
    shift
  done
}

# Adds the AOT cache to default_options, or starts to create it for the next start. The parameters are the CLI's.
prepare_cache() {
  local cache_name cache_file config_file
  config_file=$(find_config_file "$@")
  [[ -n ${GRIDSHED_CACHE_DIR:-} && -f $config_file ]] || return 0
  cache_name=$(get_cache_name)
  cache_file=$GRIDSHED_CACHE_DIR/$cache_name
  if [[ ! -f $cache_file ]] && ! { mkdir -p "$GRIDSHED_CACHE_DIR" 2>/dev/null && [[ -w $GRIDSHED_CACHE_DIR ]]; }; then
    cache_file=$(dirname "$config_file")/cache/$cache_name
  fi
  if is_cache_intact "$cache_file"; then
    # The JVM starts without a cache that does not fit the user's options.
    default_options+=(-XX:AOTCache="$cache_file")
  else
    # The outer subshell ends at once, so the node has no child. The training yields CPU time and memory to the node.
    ({
      renice -n 19 -p "$BASHPID"
      echo 1000 >/proc/self/oom_score_adj
      create_cache "$cache_file" --nonblock
    } </dev/null >/dev/null 2>&1 &)
  fi
}

caller_options=()
while [[ $1 != -- ]]; do
  caller_options+=("$1")
  shift
done
shift

if [[ $1 == create-aot-cache ]]; then
  cache_file=${GRIDSHED_CACHE_DIR:?must name a directory}/$(get_cache_name)
  echo "Training the AOT cache on a temporary cluster. This takes about a minute." >&2
  create_cache "$cache_file"
  echo "$cache_file"
  exit
fi

if [[ $OSTYPE == linux* ]]; then
  default_options+=(-XX:+UseTransparentHugePages -XX:TrimNativeHeapInterval=30000)
  # glibc's default is 8 arenas per core, and each keeps the memory that its threads have freed.
  export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-4}
  prepare_cache "$@"
fi
if [[ ! "${GRIDSHED_JAVA_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${JAVA_TOOL_OPTIONS:-}" =~ -XX:\+Use[A-Za-z0-9]+GC ]]; then
  default_options+=("${collector_options[@]}")
fi
# shellcheck disable=SC2086 # GRIDSHED_JAVA_OPTIONS holds several options.
exec "$JAVA_HOME/bin/java" "${required_options[@]}" "${default_options[@]}" ${caller_options[@]+"${caller_options[@]}"} \
  ${GRIDSHED_JAVA_OPTIONS:-} io.gridshed.cli.Main "$@"
