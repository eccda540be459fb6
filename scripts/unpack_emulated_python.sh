#!/usr/bin/env bash
# Usage: unpack_emulated_python.sh OUTPUT_DIRECTORY ARCHITECTURE
# Unpacks Debian 13's Python and NumPy for a Debian ARCHITECTURE, such as armhf, and its static QEMU.
# OUTPUT_DIRECTORY/python then runs that interpreter. Nothing is installed, and no privileges are
# needed. Debian 12's NumPy is too old for the agent, so the release is fixed.
set -euo pipefail

output_directory=$(realpath --canonicalize-missing "$1")
architecture=$2
case $architecture in
    arm64) emulator=qemu-aarch64 ;;
    armel | armhf) emulator=qemu-arm ;;
    *) emulator=qemu-$architecture ;;
esac

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
# When run as root, apt downloads as the user _apt, which must be able to write here.
chmod 755 .
mkdir -p lists/partial cache/archives/partial "$output_directory/root"
if [[ $EUID -eq 0 ]]; then
    chown _apt .
fi

. /etc/os-release
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
    "Release: $VERSION_CODENAME" "Component: main" | sed -n 1p)
keyring=/usr/share/keyrings/debian-archive-keyring.gpg
echo "deb [signed-by=$keyring] ${mirror:?apt has no Debian source} trixie main" > sources.list
touch status
host_architecture=$(dpkg --print-architecture)
options=(
    -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache"
    -o "Dir::State::Status=$PWD/status" -o Acquire::Languages=none
    -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o "APT::Architecture=$architecture" -o "APT::Architectures=$architecture,$host_architecture"
)
apt-get "${options[@]}" update
apt-get "${options[@]}" install --download-only --no-install-recommends python3-numpy
apt-get "${options[@]}" download "qemu-user:$host_architecture"

for package in cache/archives/*.deb; do
    dpkg --extract "$package" "$output_directory/root"
done
ln -sfn usr/lib "$output_directory/root/lib"
# The packages' scripts, which do not run, would create these links.
for library in "$output_directory"/root/usr/lib/*/{blas,lapack}/*.so.3; do
    ln -sfr "$library" "$(dirname "$library")/.."
done
dpkg --fsys-tarfile qemu-user_*.deb | tar --extract --to-stdout "./usr/bin/$emulator" > qemu
install -m 755 qemu "$output_directory/qemu"

cat > python <<'SCRIPT'
#!/bin/sh
directory=$(dirname "$0")
export PYTHONHOME="$directory/root/usr"
exec "$directory/qemu" -L "$directory/root" "$directory/root/usr/bin/python3" -s "$@"
SCRIPT
install -m 755 python "$output_directory/python"
