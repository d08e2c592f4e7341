"""Disks that really fill: a tmpfs for a node, in a user namespace that only the run is in."""

import errno
import shutil
import subprocess
from pathlib import Path

NAMESPACE = ["unshare", "--user", "--map-root-user", "--mount"]
DISK_MEGABYTES = 64


def _disk(folder: Path, node: str) -> Path:
    return folder / "record/disks" / node


def move(folder: Path, node: str) -> None:
    """Moves the folder of a node that is down."""
    disk = _disk(folder, node)
    disk.mkdir(parents=True)
    options = f"size={DISK_MEGABYTES}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
    data = folder / "data" / node
    data.mkdir(parents=True, exist_ok=True)
    shutil.move(data, disk / "data")
    data.symlink_to(disk / "data")


def fill(folder: Path, node: str) -> None:
    with (_disk(folder, node) / "ballast").open("ab", buffering=0) as ballast:
        try:
            for _ in range(DISK_MEGABYTES + 1):
                ballast.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def free(folder: Path, node: str) -> None:
    (_disk(folder, node) / "ballast").unlink()


def was_full(folder: Path, node: str) -> bool:
    return "No space left on device" in (folder / f"logs/{node}.log").read_text()


def keep(folder: Path, node: str) -> None:
    """Copies out what the tmpfs holds, since it ends with the namespace."""
    disk, data = _disk(folder, node), folder / "data" / node
    data.unlink()
    shutil.copytree(disk / "data", data)
    for segment in disk.glob("*.segment"):
        shutil.copy(segment, folder / "record")
