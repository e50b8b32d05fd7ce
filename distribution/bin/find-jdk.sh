# shellcheck shell=bash
# Sourced by the launchers.

# Exports JAVA_HOME as the first JDK of version 25 or later. Returns 1 if there is none.
find_jdk() {
  local candidate version path_home=""
  if command -v java >/dev/null; then
    path_home=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}/.cache/throng/jdk/lib/jvm"; do
    [[ -x $candidate/bin/java && -f $candidate/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${version:-0} >= 25)); then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  cat >&2 <<'MESSAGE'
throng: JDK 25 or later was not found. Install one and set JAVA_HOME. For example, either:
  download Temurin 25 from https://adoptium.net
  micromamba create -p ~/.cache/throng/jdk -c conda-forge openjdk=25    (found without JAVA_HOME)
MESSAGE
  exit 2
}
