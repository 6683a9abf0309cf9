# shellcheck shell=bash
# Sourced by both launchers. Finds a new enough Java even where the default `java` is older.

REQUIRED_JAVA=25

# Prints the feature release (17, 25, ...) of the Java at home $1. Reads a file, as starting a JVM is slow.
java_release() {
  local line
  [ -r "$1/release" ] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      echo "${BASH_REMATCH[1]}"
      return 0
    fi
  done <"$1/release"
  return 1
}

# Prints the places where a Java may be, the user's own choices first.
java_homes() {
  local on_path
  echo "${JAVA_HOME:-}"
  if on_path=$(command -v java) && on_path=$(readlink -f "$on_path"); then
    echo "${on_path%/bin/java}"
  fi
  if [ -n "${HALVERN_JAVA_FOLDER:-}" ]; then
    printf '%s\n' "$HALVERN_JAVA_FOLDER"/*
    return
  fi
  printf '%s\n' /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${CONDA_PREFIX:-}"/lib/jvm
}

# Exports JAVA_HOME as a Java that has the program $1 (java or javac), or exits saying how to get one.
# The required release is preferred to a newer one, because that is the one Halvern is tested on.
find_java() {
  local home release newer=''
  while IFS= read -r home; do
    [ -x "$home/bin/$1" ] || continue
    release=$(java_release "$home") || continue
    if [ "$release" -eq "$REQUIRED_JAVA" ]; then
      export JAVA_HOME=$home
      return
    elif [ "$release" -gt "$REQUIRED_JAVA" ] && [ -z "$newer" ]; then
      newer=$home
    fi
  done < <(java_homes)
  if [ -n "$newer" ]; then
    export JAVA_HOME=$newer
    return
  fi
  cat >&2 <<MESSAGE
halvern: needs JDK $REQUIRED_JAVA or newer, and found none. Install one, for example:
  Debian, Ubuntu   sudo apt install openjdk-$REQUIRED_JAVA-jdk-headless
  Fedora, RHEL     sudo dnf install java-$REQUIRED_JAVA-openjdk-devel
  macOS            brew install openjdk@$REQUIRED_JAVA
  anywhere         https://adoptium.net/temurin/releases/?version=$REQUIRED_JAVA
If you have one in an unusual place, set JAVA_HOME to it.
MESSAGE
  exit 1
}
