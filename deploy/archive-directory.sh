#!/bin/sh
# An archive command for Firn that keeps each node's objects in a directory. Copy it as the start of a site's own.
#
# Usage: archive-directory.sh put FILE NAME | get NAME FILE | stat NAME | list | remove NAME
#        archive-directory.sh import-get KEY FILE | import-stat KEY
#
# Exit status 66 means that the object is certainly absent, and any other failure that nothing is known.
# FIRN_ARCHIVE_DIRECTORY (default: /var/lib/firn-archive) must exist. Firn sets FIRN_ARCHIVE_NODE.
# FIRN_IMPORT_DIRECTORY is only for `firn import`: the site's earlier archive, in which KEY is a relative path.
set -eu

root=${FIRN_ARCHIVE_DIRECTORY:-/var/lib/firn-archive}
directory=$root/${FIRN_ARCHIVE_NODE:?}
if [ ! -d "$root" ]; then
  echo "$root is not a directory; create it, or set FIRN_ARCHIVE_DIRECTORY" >&2
  exit 1
fi

# `test -e` is also false after an I/O error, so only the message of `stat` proves an absence.
print_size() {
  if output=$(LC_ALL=C stat -L -c %s -- "$directory/$1" 2>&1); then
    echo "$output"
    return
  fi
  echo "$output" >&2
  case $output in
    *"No such file or directory") exit 66 ;;
    *) exit 1 ;;
  esac
}

# A bare mount point must not make the objects look absent.
select_import_directory() {
  directory=${FIRN_IMPORT_DIRECTORY:?is not set}
  if [ -z "$(find "$directory/" -mindepth 1 -print -quit)" ]; then
    echo "$directory is empty or not mounted" >&2
    exit 1
  fi
  case /$1/ in
    */../*) echo "the key $1 leaves $directory" >&2 && exit 1 ;;
  esac
}

case ${1-} in
  import-*) select_import_directory "$2" ;;
esac

case ${1-} in
  put)
    # The rename keeps an interrupted or late call from damaging a stored object. A killed one leaves its file.
    partial=$directory/.$3.$$
    trap 'rm -f -- "$partial"' EXIT
    mkdir -p -- "$directory"
    rm -f -- "$directory/.$3".*
    cp -- "$2" "$partial"
    sync -- "$partial"
    mv -f -- "$partial" "$directory/$3"
    sync -- "$directory" "$root"
    ;;
  get | import-get)
    print_size "$2" >/dev/null
    cp -- "$directory/$2" "$3"
    ;;
  stat | import-stat)
    print_size "$2"
    ;;
  list)
    if [ -e "$directory" ]; then ls -- "$directory"; fi
    echo end
    ;;
  remove)
    rm -f -- "$directory/$2" "$directory/.$2".*
    if [ -e "$directory" ]; then sync -- "$directory"; fi
    ;;
  *)
    echo "usage: $0 put FILE NAME | get NAME FILE | stat NAME | list | remove NAME | import-get KEY FILE | import-stat KEY" >&2
    exit 2
    ;;
esac
