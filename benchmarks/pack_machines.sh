#!/usr/bin/env bash
# Builds into DIR all that a machine needs for `gridshed bench machines`, apart from a JDK 25. See README.md.
#
# Usage: pack_machines.sh DIR
set -euo pipefail
directory=${1:?Usage: pack_machines.sh DIR}
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
weed=${GRIDSHED_WEED:-$(command -v weed)} || {
  echo "SeaweedFS was not found. Set GRIDSHED_WEED, or put weed on the path." >&2
  exit 2
}
archive=$("$root/gridshed" dist)
mkdir -p "$(dirname "$directory")"
mkdir "$directory"

tar -xzf "$archive" -C "$directory" --strip-components=1
cp "$weed" "$directory/bin/weed"
"$directory/bin/gridshed" create-aot-cache >/dev/null
cat >"$directory/gridshed" <<'LAUNCHER'
#!/usr/bin/env bash
directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
GRIDSHED_WEED=$directory/bin/weed exec "$directory/bin/gridshed" "$@"
LAUNCHER
chmod +x "$directory/gridshed"
echo "$directory/gridshed"
