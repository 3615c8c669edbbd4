"""Identifies the contents of a model's or a LoRA adapter's directory."""

import glob
import hashlib
import stat
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def list_files(root: Path) -> list[Path]:
    """Return the files at any depth, in any format, since each loader has its own conventions.

    Hidden files and Markdown are omitted: they differ between downloads of the same weights.
    """
    if root.is_file():
        return [root]
    # Unlike `Path.glob`, this follows symbolic links and skips hidden names.
    paths = (root / name for name in glob.glob("**", root_dir=root, recursive=True))
    return sorted(path for path in paths if path.is_file() and path.suffix != ".md")


def hash_files(root: Path) -> dict[str, str]:
    """Return the hash of each of `list_files`, by its path relative to `root`."""

    def hash_file(path: Path) -> tuple[str, str]:
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        return str(path.relative_to(root)), digest.hexdigest()

    with ThreadPoolExecutor() as executor:
        return dict(executor.map(hash_file, list_files(root)))


def has_changed_since(root: Path, time_ns: int) -> bool:
    """Return whether `root` may have had other files at `time_ns`, by their status change times."""
    root = root.absolute()
    try:
        files = list_files(root)
        # A directory's time shows that a file was removed.
        contents = {root, *files, *(path.parent for path in files)}
        for path in {part for entry in contents for part in _list_components(entry)}:
            status = path.lstat()
            # Creating an entry sets both times of a directory, and renaming the directory only one.
            # Unlike a change of its attributes, a rename also changes the directory's parent.
            is_same_directory = stat.S_ISDIR(status.st_mode) and (
                status.st_ctime_ns == status.st_mtime_ns
                or (path / "..").stat().st_ctime_ns < time_ns
            )
            if status.st_ctime_ns >= time_ns and not is_same_directory:
                return True
        return any(path.stat().st_ctime_ns >= time_ns for path in contents)
    except OSError:
        return True


def _list_components(path: Path) -> Iterator[Path]:
    """Yield every directory, link and file that the resolution of `path` visits."""
    for component in [path, *path.parents]:
        yield component
        if component.is_symlink():
            yield from _list_components(component.parent / component.readlink())
