"""Identifies the contents of a model's or a LoRA adapter's directory."""

import glob
import hashlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# These keys of a model's configuration differ between installations of one model.
INSTALLATION_KEYS = {"_name_or_path", "transformers_version"}


def list_files(root: Path) -> list[Path]:
    """Return the files at any depth, in any format, since each loader has its own conventions.

    Hidden files and Markdown are omitted: they differ between downloads of the same weights.
    """
    if root.is_file():
        return [root]
    # Unlike `Path.glob`, this follows symbolic links and skips hidden names.
    paths = (root / name for name in glob.glob("**", root_dir=root, recursive=True))
    return sorted(path for path in paths if path.is_file() and path.suffix != ".md")


def hash_files(root: Path, suffixes: tuple[str, ...] = ("",)) -> dict[str, str]:
    """Return the hash of each of `list_files` with one of `suffixes`, by its path relative to `root`."""

    def hash_file(path: Path) -> tuple[str, str]:
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        return str(path.relative_to(root)), digest.hexdigest()

    paths = [path for path in list_files(root) if path.name.endswith(suffixes)]
    with ThreadPoolExecutor() as executor:
        return dict(executor.map(hash_file, paths))


def expand_path(path: str) -> Path:
    return Path(os.path.expanduser(path)).absolute()


def read_versions(path: str) -> tuple[tuple[int, int], ...]:
    try:
        statuses = [file.stat() for file in list_files(expand_path(path))]
    except OSError:
        return ()
    return tuple((status.st_ino, status.st_ctime_ns) for status in statuses)
