"""Disks that really fill: a tmpfs for a node, in a user namespace that only the run is in."""

import errno
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

NAMESPACE = ["unshare", "--user", "--map-root-user", "--mount"]
DISK_MEGABYTES = 64


def _disk(folder: Path, node: str) -> Path:
    return folder if node == "launcher" else folder / "record/disks" / node


def _mount(disk: Path) -> None:
    disk.mkdir(parents=True)
    options = f"size={DISK_MEGABYTES}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)


@contextmanager
def run_folder(folder: Path, small: bool) -> Iterator[Path]:
    """Where to run. A small folder has its record on another disk, and is copied out at the end."""
    if not small:
        yield folder
        return
    place = folder.with_suffix(".small")
    _mount(place)
    _mount(place / "record")
    yield place
    shutil.copytree(place, folder, symlinks=True)


def move(folder: Path, node: str) -> None:
    """Moves the folder of a node that is down."""
    disk = _disk(folder, node)
    _mount(disk)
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
