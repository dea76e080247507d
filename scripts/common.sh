# Shared by the scripts of this directory, which source it.
# shellcheck shell=bash
set -euo pipefail

ROOT_DIRECTORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
readonly ROOT_DIRECTORY
# shellcheck disable=SC2034  # Used by the scripts that source this file.
readonly LIBFUSE_VERSION=3.17

print_message() {
  echo "${0##*/}: $*" >&2
}

# Usage: exit_with_error MESSAGE [EXIT_STATUS]
exit_with_error() {
  print_message "$1"
  exit "${2-1}"
}

# Prints the comment at the top of the calling script.
print_help() {
  sed -n '2,/^[^#]/s/^# \?//p' "$0"
}

# Usage: get_build_directory SANITIZER
get_build_directory() {
  echo "$ROOT_DIRECTORY/build${1:+-${1%%,*}}"
}

# Usage: get_job_count CORES_PER_JOB GIB_PER_JOB
get_job_count() {
  awk -v by_cores=$(($(nproc) / $1)) -v gib_per_job="$2" '/^MemTotal:/ {
    by_memory = int($2 / 1048576 / gib_per_job)
    count = by_cores < by_memory ? by_cores : by_memory
    print (count > 1 ? count : 1)
  }' /proc/meminfo
}

# Installs those of the given Debian packages that are missing.
install_packages() {
  local package missing=() elevate=()
  command -v dpkg-query >/dev/null || {
    print_message "this is not Debian; assuming that the equivalents of these packages are installed: $*"
    return
  }
  for package in "$@"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  if ((EUID != 0)); then
    command -v sudo >/dev/null || exit_with_error "sudo is missing; run as root: apt-get install ${missing[*]}"
    elevate=(sudo)
  fi
  print_message "installing ${missing[*]}"
  local apt=("${elevate[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  "${apt[@]}" update
  "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >/dev/null
}

# Usage: create_conda_prefix DIRECTORY PACKAGE...
# Fails if neither micromamba nor conda is on PATH.
create_conda_prefix() {
  local installer
  installer=$(command -v micromamba || command -v conda) || return 1
  print_message "installing ${*:2} from conda-forge"
  rm -rf "$1"
  "$installer" create --quiet --yes --prefix "$1" --override-channels --channel conda-forge "${@:2}" >/dev/null
}

# Succeeds if this user can mount FUSE file systems. Otherwise prints the cause and the remedy.
check_fuse() {
  local remedy
  if [[ ! -c /dev/fuse ]]; then
    remedy="/dev/fuse does not exist. Run 'sudo modprobe fuse'"
  elif ! { : <>/dev/fuse; } 2>/dev/null; then
    remedy="UID $EUID cannot open /dev/fuse. Run 'sudo chmod 666 /dev/fuse', or run as root"
  elif ((EUID == 0)) && ! unshare --mount true 2>/dev/null; then
    remedy="this process is not allowed to mount. Give it CAP_SYS_ADMIN"
  else
    return 0
  fi
  print_message "FUSE is unavailable: $remedy."
  print_message "A container needs: --device /dev/fuse --cap-add SYS_ADMIN --security-opt apparmor=unconfined"
  return 1
}
