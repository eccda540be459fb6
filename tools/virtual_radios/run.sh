#!/bin/bash
# Checks the agent and the shipped hook against a real hostapd and a station, on virtual radios.
# Usage: run.sh BUILD_DIRECTORY PYTHON
# It needs x86-64 Debian 12 with qemu-system-x86, kmod and xz-utils, and no privileges. The guest
# runs Debian's kernel, and sees this machine's files read-only.
set -euo pipefail

# hostapd's width switches fail on Linux 6.1.
KERNEL_PACKAGE=linux-image-6.12-amd64
MODULES=(virtio_pci 9pnet_virtio 9p mac80211_hwsim)
PACKAGES=(busybox-static hostapd wpasupplicant iw wireless-regdb libnl-3-200 libnl-genl-3-200
	libnl-route-3-200 libpcsclite1 libdbus-1-3)

source_directory=$(realpath "$(dirname "$0")/../..")
python=$(realpath --no-symlinks "$2")
mkdir -p "$1"
cd "$1"

unpack_packages() {
	local image module
	image=$(apt-cache depends $KERNEL_PACKAGE | grep -om1 'linux-image-[0-9.]*+.*')
	apt-get download -qq "$image" "${PACKAGES[@]}"
	dpkg -x linux-image-*.deb kernel
	rm linux-image-*.deb
	for package in *.deb; do dpkg -x "$package" root; done
	rm -r ./*.deb root/usr/share
	for name in regulatory.db regulatory.db.p7s; do cp root/lib/firmware/$name{-debian,}; done
	[ -e kernel/lib ] || ln -s usr/lib kernel/lib
	depmod -b kernel "$(ls kernel/lib/modules)"
	mkdir -p root/{modules,host}
	for module in "${MODULES[@]}"; do
		modprobe -d kernel -S "$(ls kernel/lib/modules)" --show-depends "$module"
	done | awk '$1 == "insmod" && !seen[$2]++ {printf "%02d %s\n", NR, $2}' |
		while read -r index path; do xz -dcf "$path" >"root/modules/$index.ko"; done
}

[ -d root/modules ] || unpack_packages
rm -rf root/device
(cd "$source_directory" && "$python" -m tools.virtual_radios.enroll "$OLDPWD/root/device")

cat >root/init <<INIT
#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in /modules/*; do insmod \$module; done
mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,ro,cache=loose host /host
mount -t proc proc /host/proc
mount -t sysfs sys /host/sys
mount -t devtmpfs dev /host/dev
mkdir /host/dev/shm
mount -t tmpfs run /host/run
cp -a /bin /sbin /lib /usr /device /host/run
export PATH="$(dirname "$python"):/run/usr/sbin:/run/sbin:/usr/sbin:/usr/bin:/run/bin"
export LD_LIBRARY_PATH=/run/lib/x86_64-linux-gnu:/run/usr/lib/x86_64-linux-gnu
/bin/chroot /host /bin/sh -c 'cd "$source_directory" && python -u -m tools.virtual_radios.check'
/bin/poweroff -f
INIT
chmod +x root/init
(cd root && find . | bin/busybox cpio -o -H newc) >initramfs

timeout --foreground 600 qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 1024 -nic none \
	-nographic -no-reboot -kernel kernel/boot/vmlinuz-* -initrd initramfs \
	-append "console=ttyS0 quiet panic=-1" \
	-virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
	</dev/null | tee console.log
grep -q '^All checks passed' console.log
