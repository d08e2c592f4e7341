#!/bin/sh
# A node's data folder on a disk of its own. Arguments: VERB IMAGE FOLDER SIZE.
set -eu
PATH=$PATH:/usr/sbin:/sbin
image=${2:-}
folder=${3:-}

mount_disk() {
  mount -t ext4 -o loop,noinit_itable,discard "$image" "$folder"
}

is_released() {
  # A mount namespace that was made meanwhile, as for a service or a container, has a copy of the
  # mount. Linux detaches those when their mount point is removed.
  if umount "$folder" 2>/dev/null; then
    rm -rf "$folder"
    mkdir "$folder"
  fi
  [ -z "$(losetup --associated "$image")" ]
}

# A killed process may hold its files for a moment longer. The file system can also outlive its
# mount, and a new mount of the same loop device would then get it back, still shut down.
unmount_disk() {
  tries=0
  until is_released; do
    tries=$((tries + 1))
    [ $tries -lt 300 ] || return 1
    sleep 0.05
  done
}

# ext4's shutdown, without a flush of its journal, as `xfs_io -x -c shutdown` sends it. It stops
# whichever file system holds the folder, so the open handle is first shown to be on our image.
shut_down() {
  perl -e '
    my ($image, $folder) = @ARGV;
    open(my $disk, "<", $folder) or die "cannot open $folder: $!\n";
    my $id = (stat $disk)[0];
    my $device = (($id >> 8) & 0xfff) . ":" . (($id & 0xff) | (($id >> 12) & 0xfff00));
    open(my $loop, "<", "/sys/dev/block/$device/loop/backing_file") or die "$folder is no disk\n";
    chomp(my $backing = <$loop>);
    "@{[(stat $backing)[0, 1]]}" eq "@{[(stat $image)[0, 1]]}" or die "$folder is another disk\n";
    ioctl($disk, 0x8004587d, my $no_flush = pack("L", 2)) or die "cannot shut down: $!\n";
  ' "$image" "$folder"
}

case $1 in
  probe)
    [ "$(id -u)" = 0 ] || { echo "root, to mount a disk image" && exit 1; }
    [ -w /dev/loop-control ] || { echo "Linux with loop devices" && exit 1; }
    for tool in mkfs.ext4 mount mountpoint findmnt losetup flock truncate perl; do
      command -v $tool >/dev/null || { echo "the program $tool" && exit 1; }
    done
    losetup --find >/dev/null 2>&1 || { echo "a free loop device" && exit 1; }
    ;;
  attach)
    truncate -s "$4" "$image.draft"
    mkfs.ext4 -q -F -m 0 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard -d "$folder" "$image.draft"
    mv "$image.draft" "$image"
    mount_disk || { rm "$image" && exit 1; }
    rm -rf "$folder/lost+found"
    sync -f "$folder"
    ;;
  sync)
    sync -f "$folder"
    ;;
  cut-power)
    exec 9<"$image"
    flock 9
    shut_down
    unmount_disk || { echo "another process is using $folder" && exit 1; }
    mount_disk
    # This machine's boot id has not changed, so a program learns of the outage from the files.
    find "$folder" -type f -exec touch -a {} +
    touch "$folder"
    ;;
  detach)
    [ -f "$image" ] || { rm -f "$image.draft" && exit 0; }
    exec 9<"$image"
    flock 9
    [ -f "$image" ] || exit 0
    mkdir -p "$folder"
    mountpoint -q "$folder" || mount_disk
    losetup --associated "$image" --noheadings --output NAME | grep -qxF "$(findmnt -no SOURCE "$folder" | tail -n 1)" ||
      { echo "$folder is another disk" && exit 1; }
    rm -rf "$image.files"
    copied=0
    cp -a "$folder" "$image.files" || copied=$?
    unmount_disk || umount --lazy "$folder"
    [ $copied = 0 ] || { rm -rf "$image.files" && echo "its files stay in $image" && exit 1; }
    rm -rf "$folder"
    mv "$image.files" "$folder"
    rm "$image"
    ;;
  sweep)
    # IMAGE is the folder of images here.
    for loop in /sys/block/loop*; do
      case $(cat "$loop/loop/backing_file" 2>/dev/null) in
        "$image"/*.img" (deleted)") umount --lazy "/dev/${loop##*/}" ;;
      esac
    done
    ;;
esac
